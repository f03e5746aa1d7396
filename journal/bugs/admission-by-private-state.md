# Growing lost the quorum, healthy ranks or minutes

## Found by

The testers of membership and of the core.

## How it showed

The scripts in `membership` are `dead-applicants-cost-the-group-its-quorum`, `former-member-cannot-join-the-next-generation`, `grow-throws-out-ranks-that-ask-before-rank-0`,
`abort-does-not-end-grow-after-a-death`, `stale-generation-waits-after-a-shrink`, `grow-waits-for-a-newcomer-that-has-left` and `newcomer-offers-the-used-ticket-of-another`.

## Cause

Newcomers counted toward the quorum before they had answered, and only the leader's patience mattered. Applicants were hidden by their process, where a used ticket was meant.
A generation from a change was not recorded under its group's name.

## Fix

Newcomers enter without a vote, and a second agreement after the join gives them one. Silent applicants and the end of patience are part of the shared knowledge.
All members remember used tickets, their owners decline a second welcome, and generations are recorded under their names.

## Cost

`grow` makes two agreements and two joins. The first rank to lose patience ends the wait for all.

## Test

The tests of `Grow` from `ApplicantsThatDieCostNoQuorum` on, and `Shrink.TurnsAwayARankThatAsksForTheLastGeneration`.

## Tried and failed

Giving newcomers their votes once the join has succeeded was not built. Ranks learn that at different times, so both sides of a partition could go on.
