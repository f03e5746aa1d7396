# The first way of putting handlers off broke right programs

## Found by

A tester of that change.

## How it showed

Each has a script in tests/reproducers/torch.

| Script | Cause | Fix |
| --- | --- | --- |
| `put-off-handler-makes-coalesced-calls-block`, `put-off-handler-holds-up-another-backends-call` | A call was taken to block by its `async_op` alone. | Not within a coalescing manager, nor in a group with another backend |
| `stands-add-up-along-a-pipeline` | Each stage stood for 5 s in turn. | No stand lasts beyond a third of the pending call's timeout. |
| `handler-of-a-loop-on-a-thread-is-lost`, `closed-loop-leaves-handlers-put-off` | Loops shared the main thread's reminder. | A loop tries again by its own timer. |
| `alarm-raises-after-its-handler-was-removed` | The handler was kept, and not the signal. | It is looked up when it is due, as Python does. |
| `warning-of-a-put-off-handler-crashes-a-print` | `logging` entered a buffered write again. | The C++ log |
| `second-handler-runs-beside-the-firsts-sum` | Two handlers shared one hold. | Each has its own. |
| `signal-beside-a-late-devices-send-deadlocks` | A matched message counted as moving. | After 1 s it is in the way as any call. |

## Cause

See the table.

## Fix

See the table. `handler-from-before-a-threads-join-stands-for-ever` [stays open](../putting-handlers-off.md#what-stays).

## Test

The scripts above.
