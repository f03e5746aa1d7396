# A forked child could send, and kept its parent's port and lock

## Found by

The testers of the runtime and of the core.

## How it showed

A child's `exit()` aborted the stream of its parent's `EventLoop`, under a nonce that the parent then used again. A
child that was forked while an endpoint opened kept the port. Any child kept a killed parent's state folder locked.

## Cause

An `EventLoop` did not know of forks. Sockets were marked for closing in children some time after they were opened, and
locks never were.

## Fix

`Descriptor::open_private` opens and closes under the mutex that is held across a fork. Such a descriptor is closed in
the child and reads as -1 there, so nothing can be sent. No child gets the shared rings. A child leaks an `EventLoop`
and its streams instead of destroying them.

## Cost

A program can no longer make an `EventLoop`, fork, and serve it in the child.

## Test

tests/unit/runtime/fork_test.cpp.

## Tried and failed

Nothing.
