# A second thread hid messages that were waiting

## Found by

The tester of the clients.

## How it showed

`receive(timeout=0)` timed out, and `Selector.wait()` gave nothing, although messages were there
(`bindings/python-second-thread-hides-waiting-messages`).

## Cause

Every receive held a mutex, and the wait for it counted toward the timeout. The selector dropped the tokens of replaced
watches and did not wait again.

## Fix

Only a call that posts a buffer excludes others, and they wait for it if its message is there. The selector waits again.

## Cost

None.

## Test

`test_another_thread_does_not_hide_what_is_ready` in tests/system/python/test_sharing.py.

## Tried and failed

Nothing.
