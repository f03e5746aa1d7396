# Another reader took the message in a task's buffer

## Found by

The tester of the connectors.

## How it showed

One message was read twice and one never (`bindings/aio-receive-into-returns-another-buffer`).

## Cause

`aio.receive_into` held the receiver's mutex only while it posted. Waiting for that mutex also blocked the event loop.

## Fix

A call that posts a buffer claims the next message, and no other call takes one until the claim ends.

## Cost

A task that finds another thread's claim looks again every millisecond.

## Test

`test_a_thread_does_not_take_the_message_in_a_tasks_buffer` and `test_a_thread_in_receive_into_does_not_block_the_loop`
in tests/system/python/test_sharing.py.

## Tried and failed

Nothing.
