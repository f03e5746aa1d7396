# One pause bought a larger share

## Found by

`Sharing.FairGivesEqualSharesIfTheLastJobJoinsInALull`.

## How it showed

Of three like jobs under `fair`, two were paused for 300 ms. For the rest of the run the third took a tenth longer over each burst.

## Cause

It was put down to an error in the delay floor, which was wrong. The pause made replies late, so the first two flows were allowed to
keep their pace without a reply. That lasted until the memory of the pause had faded below 1 ms, which took about 40 s. A flow with that
allowance reaches its paced rate, whereas the others wait for their windows and get about a tenth less.

## Fix

The allowance ends 500 ms after the last late reply.

## Cost

A job that computes for longer than that waits out its receiver's first absence in each burst.

## Test

The same test, which is no longer expected to fail.

## Left

A flow whose receiver is often late keeps that tenth. A pause of under 250 ms also counts as its host's timer lateness, which raised
the flow's level sixfold for 50 ms in one trace.
