# The trial credited a pause or a slow spell to a contender

## Found by

A tester of the operator's tools.

## How it showed

One slow spell turned a loss into a win of 30%. One pause of 8 s turned 7% into 179%.

## Cause

The order rotated, so two rounds of one contender followed each other. The margin was a mean of the rounds. And equal contenders' rounds fall wholly apart in one trial of three if there are two, and one of ten if there are three.

## Fix

The order is fixed. A round is left out if a host was paused in it, or a lone burst was 30% slower than in another round. There are four rounds where they fit, and fewer need a wider lead. The margin is the median's, or the least that
every round bears out. [The journal of the trial](../trial.md#a-verdict-that-needs-evidence) has the figures.

## Cost

A run is a quarter shorter. On a long path, with two rounds, the trial more often cannot tell.

## Test

`Rounds/TrialAgainstItself.*`, `TrialVerdict.*`, `test_the_contenders_alternate_and_a_pause_spoils_its_round` and `trial/trial-credits-*`.
