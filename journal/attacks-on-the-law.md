# Trying to break the law on real processes

**The problem.** The new law had been tuned in the simulator and on a few benches. Nobody had tried to starve a job or buy a share with it, and the scripts in `tests/reproducers/sharing` had not run on it.

**Method.** About 350 cases ran as processes in network namespaces, with `tbf` links of 0.25 to 1,000 Mbit/s, for 10 to 40 s each. A hundred were drawn at random. Each ran once on release 0.5's law and once on the new one, side by side, and a difference was played again. The machine was busy, so only differences that came back count.

## What held

No false declaration, stated rate, hint, number of lanes or lack of pauses bought a share. An endless `urgent` stream did, as before: its neighbour took 1.1 to 2.2 shares. Cuts, pauses, changes of rate and passing loss left nothing behind. After a change of route, and on long paths with short buffers, the new law was much better than the old.

## What was cured

| Fault | Cause | Cure | Before | After | Release 0.5 |
| --- | --- | --- | --- | --- | --- |
| A job that began behind TCP outbid later ones for good. | 23 samples set its level to 12.5 ms. Its batches were then too far apart to count, so it never measured again. | Such samples show noise plus queue, so they may lower the estimate. | 75 of 407 late | 22 of 505 | None of 212, on calmer cores |
| Small bursts on a slow link went at 20 Gbit/s for ever. | A burst's only timing came after 25 ms in its own queue. That counted as an outage, so its losses did not. | Deliveries end a silence, and time in a queue is none. | 17% to 59% resent | None | None |
| A job whose receiver uploads took up to ten shares. | The upload's progress counted as the job's, and a lead takes the floor. | A flow that still leads after 2.5 solo times has its floor, until a burst ends without a lead. | 14 of 14 late | None of 41 | None of 24, on a slower link |
| Bursts of 120 ms were late beside two of 1.6 s. | A long burst has its floor all the time, and a short one only after its wait. | From 0.3 s on the floor has a limit, which falls to 2.2. | 27% to 38% late | 4% to 5% | 1% to 2% |
| After heavy loss had ended, a flow stayed at 5% of the link. This came with the rests behind a policer. | Their limit rose only at a loss. | It ends when the loss does. | Late bursts in 8 runs of 12 | In none | None |

On the scorecard's seeds 1400 to 1405, the first cure alone moved `vm-stolen` from 1.091 to 1.073 and `vm-unlike-noise` from 1.081 to 1.046. It moved `tcp-vm` from 23% to 28% late, and so did the second, which may be chance.

## What failed

| Attempt | Result |
| --- | --- |
| Taking only the queue off the silence | Still 59% resent. The acks before the timing report deliveries and no delay. |
| Counting only deliveries | It cures the lone flow. Three jobs on a deep buffer still starved one, in one run of two. |
| Halving a long burst's floor, not limiting it | 2% late, but it then passes `fair` traffic too late, and it changed first bursts, whose solo time is that of a share. |
| Reading the lead at a burst's last ack | It is always zero there, since the reports have ceased. |
| Believing a peak of under 30 Mbit/s | A longer route is then accepted at 25 Mbit/s, but not at 10. A lone job beside CUBIC at 10 went from no late burst to most. |

**Wrong guesses.** Light loss and `fair` on a long link seemed far worse than in release 0.5. The rig had caused that: a cable that spins at real-time priority is stopped for 50 ms in each second. With a cable that sleeps, both laws are alike there.
It did show that one such stall a second lifts the level above a buffer of 10 ms. Loss then sets the shares, and two equal flows had 160 and 30 Mbit/s.

## What is left

About 140 cases were played again on the released law. Without TCP, and above 1 Mbit/s, none showed a job that starved for good. These are worse than in release 0.5, and the first six have scripts in [open.toml](../tests/reproducers/open.toml).

| Case | New law | Release 0.5 |
| --- | --- | --- |
| A neighbour has 1 to 3 ms of jitter on its own link. | 25% to 70% of the quiet job's bursts are late. | None |
| A lone job's route grows by 36 ms, at 2 to 25 Mbit/s. | 1.5 to 2.3 times its share | 1.2 |
| Beside CUBIC at 2 to 25 Mbit/s | 70% to 190% resent | 20% to 50% |
| Three jobs at 250 kbit/s | 400% to 1,500% resent | Under 10% |
| CUBIC fills 50 ms on the way back. | 1.6 to 3.1 times the time alone | 1.6 to 1.7 |
| Three jobs of 500-byte messages | One run in three ends in a contest, with 30% to 40% resent. | Not seen |
| Beside BBR at 100 Mbit/s, with 10 ms of buffer | In most runs, 30% to 75% of a lone job's bursts are late. | None |
| The same on a path of 20 ms | All are, at 5 shares. | All, at 4 |
| Bursts of 0.1, 1 and 8 MB at 100 Mbit/s | 21% to 25% of the shortest are late. | 5% |
| A lone job, with packets reordered by up to 2 ms | 1.2 to 1.6 times the time alone | 1.05 |
| A lone job behind a shaper of 100 Mbit/s with a bucket of 500 KB | 36% to 40% resent | 13% to 18% |
| Three jobs of 1.4 MB at 400 Mbit/s and 50 ms, which compute for 30 ms | They use 0.59 of the link. A pause shorter than a round trip is none to the law. | 0.79 |

## The older scripts

Four open scripts passed in every one of four runs, and are now ordinary tests: the scatter and the uneven all-to-all on one busy link, the understated burst, and TCP beside jobs that state a fast NIC. Release 0.5's law failed all but the third beside them.
No run had idle cores. The scripts ran at real-time priority, with cables that sleep, so a script that fails only now and then may have been disturbed. [The index](../tests/open-faults.md#late-bursts) names those.
