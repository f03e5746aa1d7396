# A rank gave `new_group` up without telling the others

## Found by

The table of waits and endings.

## How it showed

One rank's `new_group` timed out or was interrupted. The others waited for their own timeouts.

## Cause

The store held only what ranks had contributed.

## Fix

The rank writes its reason under the names of the meeting and of the launch. The default group is exempt, since a rank may try that again.

## Cost

One more question to the store for each look, after the first second.

## Test

`test_a_rank_that_gives_a_new_group_up_says_so`.

## Tried and failed

Without the launch's name, a restarted job read the last one's note (`torch/restart-meets-the-last-attempts-giving-up`).
