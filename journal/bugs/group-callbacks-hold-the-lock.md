# A group's callbacks ran with the endpoint locked

## Found by

The tester of groups. The tester of the runtime found the abort without memory.

## How it showed

Callbacks that took a lock, or started operations on a second endpoint, deadlocked. One that held the last reference to its
group aborted the process. A slow one counted as frozen time, and hid a peer's death until the timeout. A group that was
destroyed with no memory left aborted too, and a forked child that waited for an inherited operation slept for ever.

## Cause

`on_done` callbacks and their closures ran, and were destroyed, inside the transport. The destructor allocated outside any
guard.

## Fix

They go on the endpoint's list of deliveries. Closing a group needs no operation, may wait within a callback, and stops the
endpoint if it cannot allocate. A wait in a callback or a forked child throws before it is counted.

## Cost

An operation with a callback takes one more hand-over between threads.

## Test

`Callbacks.MayOwnTheirGroupAndItsEndpoint`, `Callbacks.DoNotHoldUpTheirEndpoint` and
`Callbacks.CannotWaitAndTryingUsesUpNoTimeout` in tests/unit/collective/callbacks_test.cpp.

## Tried and failed

Nothing.
