# `_reconfigure` let both sides of a partition go on

## Found by

A reading of the code.

## How it showed

Two of three ranks reconfigured without a frozen one. That one woke, and reconfigured with two spares. Both groups ran.

## Cause

The call opened a group of whatever list it was given.

## Fix

A list that drops members of the last group first shrinks that group, by the usual agreement. The new group then compares versions, and the ranks that have come furthest decide whether it has a quorum.
A second collective confirms it. A rank that fails between the two needs the consent of both groups next time.

## Cost

The call blocks, and takes an agreement and two small collectives more. A program can no longer part one group into several with it.

## Test

`test_only_one_side_can_reconfigure_until_both_meet_again` and `test_two_coordinators_cannot_reconfigure_both_halves`, which need PyTorch 2.14.

## Tried and failed

Dropped on paper: counting the old members in the list. A lone survivor of a crash could not go on. Voting only when that count fails is unsafe, since the majority's goodbyes would give the minority its quorum.
