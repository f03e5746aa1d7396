# `stop` and `post` used a loop that might be gone

## Found by

The tester of the runtime, as a lead.

## How it showed

The thread sanitizer reports a race if a loop is destroyed as soon as another thread has stopped it.

## Cause

Both calls woke the poller after their effect could be seen.

## Fix

`post` wakes it under the mutex that the destructor takes. The destructor waits for calls of `stop` that are under way.

## Cost

None.

## Test

`EventLoop.MayBeDestroyedAsSoonAsAnotherThreadHasStoppedIt`, under the thread sanitizer.

## Tried and failed

A mutex in `stop` would deadlock a program that calls it from a signal handler.
