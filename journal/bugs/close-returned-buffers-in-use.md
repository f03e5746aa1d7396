# Closing an endpoint returned buffers that were still in use

## Found by

The testers of the runtime and of the connectors.

## How it showed

One thread closed an endpoint while another waited in `receive_into` or `flush`. The waiter freed its buffer, and about
one close in ten crashed.

## Cause

`SharedReactor::close` woke the waiters, and released the lock for them, before it destroyed the streams and so waited
for the lanes.

## Fix

The streams are destroyed first, within the hold of the lock that marks the endpoint as closed.

## Cost

None.

## Test

`LargeMessages.AreLetGoOfBeforeACallSeesTheEndpointClosed`.

## Tried and failed

Nothing.
