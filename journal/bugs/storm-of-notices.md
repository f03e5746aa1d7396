# A short cut started a storm of notices

## Found by

The tester of the core. No release had it.

## How it showed

48 ranks never recovered from a cut of 2 s in their first all-to-all. An overloaded host did the same with no cut.

## Cause

Each pair of ranks that could not open a stream flooded a notice and became neighbours, so n² notices crossed n² links. A copy that
came a second late was flooded again, and each copy swept the whole table of notices.

## Fix

While no rank has gone, a rank seeks one peer at a time, after a tenth of the silence, and only if all its neighbours answer.
A notice has a round number, so a late copy is known. All ranks that ask who is stuck share one series of
questions, and a rank whose witness has ended is sought only if its neighbours have ended too, or have not told of it.

## Cost

A cut between two ranks that have never exchanged data is named a tenth of the silence later.

## Test

`Notices.*` in tests/sim/groups/members_test.cpp, and tests/reproducers/groups/short-cut-starts-a-storm-of-notices.sh.

## Tried and failed

Seeking after half the silence, and counting from the silence's start, failed a rank behind a firewall that was only paused. See
`Firewalls.ABusyRankThatIsThenPausedHasTheWholeSilence`.
