# A cut that hid the name server failed a stream

## Found by

The tester of the core.

## How it showed

After a cut of over 3 s that also hid the name server, a durable stream stood still for up to 5 s more. One of 28 s failed it, although its timeout was 30 s
(`durable/cut-that-hides-the-name-server-fails-a-stream`). It came with [the fix for a replaced pair](replaced-pair-served-each-other.md).

## Cause

The sender wanted a new lookup, but first waited for one whose query the cut had taken. Meanwhile it said nothing, and both ends' timeouts ran on.

## Fix

A lookup that began while the peer was silent is dropped when the peer answers.
A sender's timeout starts afresh when its receiver is heard again. While it waits for the name, it sends that receiver inquiries, which restart the receiver's timeout and grant nothing.

## Test

`CutOfTheNameServer.*` and that script.

## Cost

One more lookup after a silence of over a second.
