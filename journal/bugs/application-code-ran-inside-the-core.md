# The application's code ran inside the core

## Found by

The testers of the runtime, of the core and of groups.

## How it showed

A payload's owner that held its `Sender` crashed the process. `exit()` in a callback aborted it. Callbacks that used a
second endpoint, or took a lock that was held around a call, deadlocked. A blocked log hook silenced the endpoint.
`on_change` ran inside `start_commit`, `Selector::wait` blocked in a callback, and an exception from `on_refusal` failed
every stream.

## Cause

Callbacks, the log hook and the destructors of owners ran wherever the core happened to be, on whichever thread served
it, with the lock held.

## Fix

The core gets only stand-ins, which put the original on a list. `Deliveries` empties that list on a thread of its own,
with no lock held. `ApplicationTransport` does the same at safe points of an `EventLoop`. The callbacks that
`with_transport` gives to the transport go through the list too, but take the lock, since they are promised the
transport to themselves. `flush` and `close` wait for the owners that they free, but give up on a callback that blocks
the list, since it may want a lock that their caller holds.

## Cost

One more thread for an endpoint that has callbacks or owners, a wake-up for each callback, and two allocations for each
message with an owner. `with_transport` no longer excludes the `on_change` of a `Sender` or `Receiver`.

## Test

tests/unit/runtime/callbacks_test.cpp.

## Tried and failed

Starting the thread with every endpoint gave the NCCL plugin a second thread that it never used, so it starts on need.
