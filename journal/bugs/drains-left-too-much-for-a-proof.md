# On a slow link, drains left too much queue to clear the neighbours

This is rarer, but **still open**.

## Found by

The tester of timing (`sharing/slower-link-makes-the-guard-compete`). It came back with [the stricter proof](claims-ended-too-soon-beside-tcp.md).

## How it showed

Four real jobs on a link that had slowed to 50 Mbit/s competed with each other for a tenth to a half of the time, and the script failed about
half its runs.

## Cause

The jobs' own bids overflow the 4 ms buffer, and each overflow is evidence of TCP. Only a nearly empty queue takes evidence away. But a
window covers at least four grains, here 0.6 ms, even in a drain. What the path does not hold of that stays in the queue. So the drains worked,
never counted, and the overflows added up to a verdict.

## Fix

That slack no longer counts as a queue when a drain is judged. It is allowed for only as far as other Taketurns flows have lately emptied the
queue, so nothing changes for a lone job beside TCP.

The script passed 9 runs of 10, against 3 of 6. In six traced runs the flows competed for 1% to 13% of the time. These are late bursts in
simulated random sets that were not used to choose the rule:

| Sets | Before | After |
| --- | --- | --- |
| 200 of unlike jobs on a link that halves | 61 of 20,464 | 45 of 20,455 |
| 60 of unlike jobs on one link | 6 of 10,585 | 1 of 10,585 |
| 60 of unlike jobs on round trips of 1 to 6 ms | 16 of 8,928 | 19 of 8,919 |
| 200 beside TCP on buffers of 1 or 2 ms | 254 of 8,344 | 257 of 8,332 |
| 100 beside TCP that arrives later | 78 of 4,709 | 76 of 4,702 |

Once flows compete, their failed drains take the allowance away. With NICs of 2 Gbit/s and `timer_lateness = "150us"`, the script's scenario
still competes for 72% of the time, against 78%.

## Cost

None was seen.

## Test

`Guarded.LetsAFlowWaitInACrowdWhoseDrainsLeaveItsSlackInAFullBuffer`, `Guarded.AllowsForNoSlackUnlessItHasMetACrowd`, and the script.

## Tried and failed

Each gains among Taketurns' own jobs and loses beside TCP on a shallow buffer.

| Attempt | Late on a halved link | Late beside TCP on 1 or 2 ms |
| --- | --- | --- |
| Do not cap the guard's level once the flow has seen the link. It alone ends the competing. | 73 against 122 | 630 against 544 |
| Lift that cap as far as there is a crowd | 51 against 100 | 606 against 553 |
| Allow for all the slack once the flow has seen the link | 81 against 122 | 580 against 544 |
| Look for a nearly empty queue until the drain's end | 5 against 22 | 128 against 67 |
| Count three deep falls in a row as a proof | 8 against 29 | 124 against 75 |
| Let a deep fall take back the overflows' evidence | 22 against 29 | 114 against 75 |

Counting every deep fall in a well-proven crowd left the real jobs competing as before.
