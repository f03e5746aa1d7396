# A queue during the join changed a sum's bits

## Found by

A tester who checked the record of many nodes under faults.

## How it showed

Other traffic kept a queue of 30 ms before two of four hosts while their group joined. The same numbers then summed to other bits than in a quiet run.

## Cause

A group found its sites from round trips, and the order of a sum follows the sites. A queue looks like a distance.

## Fix

Only stated sites shape a plan, and the join has no second round of timing. Round trips that look like several sites draw a warning. [Sites](../sites.md#why-sites-are-no-longer-found) has the options.

## Cost

Eight ranks that alternate between two unnamed sites take about 4 s for a sum of 16 MB again, in place of 0.6 s. Ranks of this release and of 0.6 refuse each other at the join.

## Test

`Sites.ShapeASumOnlyIfTheyAreStated`, `Sites.CostAJoinNothingIfTheyAreNotStated` and `groups/queue-during-the-join-changes-a-sums-bits`.
