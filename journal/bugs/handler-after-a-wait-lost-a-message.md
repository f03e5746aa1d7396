# A handler that raised after a wait lost a message

## Found by

The tester of the clients.

## How it showed

The program dropped a receive whose `wait` had raised, and its message vanished (`bindings/python-handler-after-a-wait-loses-a-message`).

## Cause

The outcome counted as seen before the pending handler had run.

## Fix

`wait` runs the handlers itself first. If one raises, dropping the receive fails the group, as it does after a timeout.

## Cost

One more Python call in each `wait`.

## Test

`test_a_receive_that_is_dropped_after_its_wait_has_raised_fails_the_group` in tests/system/python/test_signals.py.

## Tried and failed

Nothing.
