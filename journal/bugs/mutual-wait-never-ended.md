# Applications that waited for each other hung for ever

## Found by

The tester of known bugs that had no test.

## How it showed

A sender flushed while its receiver waited for a second message, and neither call had a deadline
(`streams/mutual-wait-outlasts-the-streams-timeout`).

## Cause

Such a wait only showed as a stall, since another thread might yet end it.

## Fix

The sender's call ends with `deadline` at the stream's timeout, and the stream lives on. A short timeout is chosen to notice a dead peer, so
the applications get at least 10 s.

## Cost

A receiver whose other thread or timer takes longer than that to commit looks the same, and its sender must now give a deadline or call
again (`streams/slow-worker-fails-a-flush-without-a-deadline`). The four older scripts of that case wait for less than 10 s, which is why
they still pass. With a timeout of 2 s, the call ends later than that timeout (`streams/flush-against-whole-bursts-never-fails`).

## Test

`SenderWaits.FlushWithoutADeadline*`.
