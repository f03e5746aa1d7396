# A flow took its share for the policer's rate

## Found by

Traces of random pairs of jobs behind a policer.

## How it showed

One of two jobs ran at 61 of 200 Mbit/s for seconds, though it had had all 200 a moment before.
`sharing/second-job-behind-a-policer-starves` shows the kind.

## Cause

A flow's floor, and the half that it keeps beside a newcomer, are parts of its top rate. That rate came only from spans
with loss, since a clean span may be the bucket's. But a flow loses packets mostly when it has company.

## Fix

A bucket is empty when it drops a packet, so whatever comes through from a loss on is the policer's rate or less. So is
a whole burst's rate, if 50 ms are added for the bucket. `PolicerRate` measures both, and the top rate is at least that.

In 100 unseen random sets each, pairs went from 308 late bursts of 7,390 to 108 of 7,535, and the worst from 11.7 times
to 4.0. Sets of three to six went from 377 of 9,476 to 214 of 9,607, and from 19.1 times to 7.1. The rest is **still
open**.

## Cost

Crowds lose 15% of their packets at the policer, against 14%. If a policer appears or slows to a third, a lone flow can
waste up to 30% until its pushes have lowered the top rate.

## Test

`Policed.DoesNotTakeWhatANeighbourLeftForThePolicersRate`, which fails without the fix.

## Tried and failed

A floor of 0.33 or 0.4 of the top rate helped pairs and hurt crowds, which then lose more tails. Tolerating more loss,
other rates of growth, and a slower fall of the top rate changed little or broke the tests of a lone flow.

Beside simulated CUBIC behind a policer, a third of the bursts are late, as in release 0.2. On a short path that CUBIC
fills the policer with its least window, so only flooding gets a share. The kernel's CUBIC is far weaker there.
