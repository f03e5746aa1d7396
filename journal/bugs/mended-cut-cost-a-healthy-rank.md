# A cut that mended during the probes cost a healthy rank

## Found by

The tester of the changes to groups.

## How it showed

A host was cut off for 1 to 2 s longer than `silence`. `shrink` then excluded ranks of healthy hosts, in 6 of 12 jobs (`membership/cut-that-mends-during-the-probes-costs-a-healthy-rank`).

## Cause

The healthy ranks [gave the host up late](short-suspicion-hid-a-long-silence.md), and so were still waiting when it came back with the probes that had failed during its cut. Those did not show which end was at fault.

## Fix

Cuts are counted between hosts first, and a measured silence replaces a suspicion that has no length. A failed probe is also no longer final: the second round
tries again, and a rank that exchanges data with a whole host withdraws its cuts with that host.

A search of 1,500 random cuts then found another cause, in cuts that end within 0.5 s of the silence. The leader had been cut off, and heard the others again one by one. It proposed as soon as it had a quorum, without
those that it still counted as lost. So a leader now waits for those for 0.8 s after any rank has come back. Before that fix, 17 of 200 such cuts cost a healthy rank, and now none does.

## Test

`MendedCut.CostsNoRankOfAnotherHost` mends the link at every 40 ms of the change. Without the second fix it fails at 1.36 and 1.44 s beyond the silence.
`Shrink.ALeaderThatComesBackAtTheSilence*` and `Cuts.CostNothingOnceEitherEnd*` have the rest.

## Cost

A change takes up to 0.8 s longer if one rank is lost and another was silent just before. Two ranks that accuse each other probe for 1 s more.
