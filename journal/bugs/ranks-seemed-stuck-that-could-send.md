# A receive from any source failed although a rank could still send

## Found by

The tester of the core, a reading of the code, and the fault search. No release had it.

## How it showed

After a rank had finished without a goodbye, a healthy job failed with that rank's death.

## Cause

A rank counted as stuck if any thread was in any wait, even one with a limit, and whatever its other threads did. An answer also
stayed valid after a message had set that rank going, and a message that a cut held up was not counted.

## Fix

A rank is stuck only in a wait with no limit or behind `on_done`, with its other threads idle as the kernel shows them, with no
message under way and with no peer silent. That includes the asker. All ranks must say so twice, with no departure in between.
The error names every dead rank, since some may have finished.

## Cost

After a real death, a receive from any source waits for its timeout if it is only polled, or if some rank has a thread that could
still wake. In PyTorch, whose timeout is long, background threads that sit in an event loop or a timed wait count only for the
silence. The threads of its store and of Gloo never count.

## Test

`FinishedRanks.FailNoReceiveFromAnybodyWhileAThreadCouldStillSend` in tests/sim/groups, `IdleThreads.*`,
`Attention.OnlyAWaitBlocks`, `FaultSearch.HealthyJobsEndWell`, and tests/reproducers/groups/finished-rank-fails-a-rank-with-two-threads.sh.

## Tried and failed

One look at each thread caught a thread pool's between its tasks, so a thread must also have used no CPU time since the last look.
In PyTorch, disregarding every timed wait at once failed a worker with a timer. Heeding it lets a progress bar delay a death, which is
still open. PyTorch's forked workers [now say goodbye](forked-rank-leaves-without-waiting.md), but a rank may still call `_exit` itself after it has succeeded.
Failing sooner would fail such a job whenever the other thread's timer is longer than the wait. Taking every event loop for idle failed a worker that
uses asyncio. A kill cannot be told from `_exit`, so no rule is right for all programs.
Counting only the threads that have used the group was dropped on paper, since a worker thread's first call may be the send.
