# A C call overran a small stack

## Found by

A tester of the interfaces.

## How it showed

A receiver on a stack of 64 KiB died of SIGSEGV as data arrived.

## Cause

A blocking call serves the network on its caller's thread. Opening a packet had 64 KiB on the stack, and sending without GSO had 16 KiB.

## Fix

The first buffer belongs to the lane's keys, and exists only for streams that need it. The second has one entry. `-fstack-usage` shows no other frame of over 7 KiB in the library. The test's calls now take 12 KiB, and the manual asks for 32.

## Cost

A stream that places whole lines, as NCCL's do, keeps one packet's room for each lane of its session.

## Test

`CThreads.NeedAtMost32KiBOfStack`, which measures a painted stack, and `c-call-overruns-a-small-stack`.
