# Surveys swamped many joining groups

## Found by

The tester of collectives.

## How it showed

Four processes that made 2,500 groups finished no sum in 45 s.

## Cause

Each step of a join read the statistics of all flows for their round trips, and each greeting read one flow's to see whether it was answered. Both walked all the endpoint's streams, and each group adds some.

## Fix

Both now ask the flow for that one figure, which it keeps anyway.

On three busy cores, 2,500 groups now take 6.5 s and 4,000 take 13 s, where release 0.3 takes 21 s for those. Neither finishes 6,000 within 25 s, and no one function dominates that profile.

## Cost

None is known.

A later profile of 6,000 groups spent 42% of its time in the failure detector, which worked out the least silence of all groups again for each group. It now does that once for each review, and a waiting
call's reminders grow rarer with the number of groups, as greetings do. On four cores of a machine with a load of 180, 6,000 groups then finished in 45 s, where none had joined before. That is too slow to rely on, so the limit stays listed.
Spacing out the streams' invitations too did not help, and was undone. At a load of 47, 6,000 groups took 14 s, and 12,000 timed out after 45 s (`groups/many-thousands-of-joins-time-out`).

## Test

`groups/surveys-swamp-many-joining-groups`.
