# Jobs with many flows lose their turns

This is open. It came with [following the weight at once](rate-lagged-behind-the-weight.md).

## Found by

The tester of the control law's changes, in the simulator.

## How it showed

In 75 random cases of two or three equal jobs with 8 to 64 flows each, 30 are over 2% slower than before, and 5 are faster. The mean
slowdown rose from 1.26 to 1.31, against 1.40 under `fair`. Some lose the whole gain (`sharing/crowded-jobs-lose-their-turns`).

## Cause

A crowd holds a queue of over 2 ms, which counts as a long round trip. That is not the whole cause.

## Tried and failed

| Attempt | Result on the worst cases |
| --- | --- |
| Count only the round trip without the queue | Of four, one is cured, one goes from 1.32 to 1.20, and two stay. |
| Switch off both rules for long round trips | Two of three are cured, but [long links](follower-left-a-long-link-idle.md) lose their fix. |
| Leave out the queue only for a flow that has never had a fifth of its NIC | The 75 cases run at 1.29, and `mesh_200` has too many late bursts. |

Single cases depend much on the seed, and the old law also gained nothing in 26 of the 75, against 35. The change stays, since it cut the late bursts of 300 mixed cases from 236 to 140, together with the guard's.

## Leads

In 42 other random cases, about one in five has flows that compete with each other for most of the run, and those gain nothing. In the one that
was traced, the stated NIC rate had not yet come down, so the bids overflowed the buffer and the drains failed. Other cases gain nothing with no claim at all.
Each flow's burst is short, so its weight is near `max_weight` for most of it, which probably leaves too little to tell the jobs apart. Counting
only the round trip without the queue changed the mean from 1.257 to 1.252.
