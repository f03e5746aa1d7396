# A signal's exception replaced the result of a Python call

## Found by

The tester of the connectors.

## How it showed

`receive()` lost 20 of 20 messages to Ctrl-C, a repeated `send()` queued twice, and a repeated `all_reduce` summed twice
(`bindings/python-signal-loses-a-message`, `python-signal-doubles-a-sum`). `aio.receive_into` left its buffer posted
(`aio-receive-into-leaves-buffer-posted`).

## Cause

Handlers ran only after a slice that timed out. After one that succeeded, Python ran them as the call returned. `aio`
also ran Python code between taking effect and returning.

## Fix

A stream's call waits without taking anything, runs the handlers, and then takes effect. A blocking collective runs the
handlers once more and aborts its group. In `aio`, no place at which Python runs handlers lies between the effect and
the return.

That left the time after the last check, in which a storm of signals still lost a result. So the methods are reached
through a Python wrapper that gets its result by unpacking, after which Python runs no handler. Only a call through
native code, such as `functools.partial`, keeps that window, as every function does.

## Cost

A blocking call takes the endpoint's lock twice, and keeps the GIL for the second, which does not wait. The wrapper adds a Python
call.

## Test

tests/system/python/test_signals.py.

## Tried and failed

Putting an undelivered message back was considered. A send cannot be undone in that way, and selectors would not see the
message. Running a late signal's handler and raising its exception after the call let that exception escape the caller's
`try`.
