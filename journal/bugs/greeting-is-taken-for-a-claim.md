# An early or a late greeting failed healthy groups

## Found by

The tester of the core.

## How it showed

A rank that was early for the next subgroup of a name failed the whole job (`membership/reused-name-of-a-subgroup-fails-the-whole-job`). So did a delayed packet of
a dead process (`membership/late-greeting-of-a-dead-process-fails-its-successor`).

## Cause

Any greeting from another process was a claim on the rank, and after 1.5 s every group was told that its holder had been replaced.

## Fix

A known process with another list waits. Any other claimant must repeat a challenge. A holder that still answers is not called replaced.

## Cost

A real claim shows up to 0.2 s later.

## Test

`ReusedNames.LetARankWaitThatIsEarlyForAnotherList` and `Generations.TakeNoLateGreetingOfADeadProcessForAClaim`.

## Tried and failed

Ignoring every greeting with another list left a second process that lists itself waiting for its timeout (`Joining.ASecondProcessThatClaimsARankIsTold`). So an early
rank that has shared no group with this one still fails the subgroup.
