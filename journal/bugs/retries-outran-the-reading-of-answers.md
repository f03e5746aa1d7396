# A slow thread sent more retries than it read answers

## Found by

The tester of the clients, as a lead. Release 0.2 has it too.

## How it showed

80 ranks on four cores made their first `all_to_all`. Round trips grew to 6 s, the sockets overflowed, and live ranks were called dead
(`groups/first-all-to-all-swamps-busy-cores`).

## Cause

A pass of the loop read at most 64 datagrams, and then ran every due timer. Once passes were 50 ms apart, each sent a retry for every
stream and flow, which is more than the peers' passes read. So nobody caught up again.

## Fix

A pass goes on reading while datagrams have waited for over 10 ms, up to 4,096 of them or 512 KB as before. The call then takes 2.4 to 2.8 s.

## Cost

A thread that is that far behind runs its timers up to 4,096 reads later.

## Test

`EventLoop.ReadsAnOverdueBacklogBeforeItsTimersRetry`, which failed before.

## Tried and failed

Nothing.
