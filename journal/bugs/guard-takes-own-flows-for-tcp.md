# The guard took Taketurns's own flows for TCP, and latched

## Found by

The tester of timing.

## How it showed

With no other traffic, unlike jobs missed the bound by up to 15 times (`sharing/guard-takes-default-jobs-for-tcp`,
`sharing/guard-takes-a-crowd-on-fast-nics-for-tcp`, `sharing/slower-link-makes-the-guard-compete`). After TCP had gone, flows kept
competing for good (`sharing/guard-competes-long-after-tcp-has-gone`).

## Cause

A flow judged by the queue's height and by its own probe. A crowd holds as high a queue as TCP, and hardly gives way to a probe.
Flows that competed drained at different times, so each found the queue held by the others.

## Fix

The flows on a link empty its queue together every few milliseconds, and only a queue that outlasts several such drains counts as
other traffic. Flows that compete also drain together, and each empty queue takes evidence away. The same drains show a fixed window
(`sharing/tcp-with-a-small-window-starves-a-job`) and let a flow claim [against a longer route](new-guard-misses-more-in-two-cases.md) (`sharing/route-change-beside-a-neighbour-starves`),
and give a latecomer the path's true delay. On the halved link, bursts are still late by up to 1.6 times, so that script stays open.

## Cost

Up to 1% on meshes, about 1% for a lone job on a long link, and some of the jobs' speed beside TCP. [The bound](../bound.md) has the figures.

## Test

`Guarded.*`, those scenarios and `jobs-on-a-link` in `Sampled`, `Overload.LateStarters*` and `Sharing.FairGivesEqualSharesOnALinkThatIsNeverIdle`.

## Tried and failed

See [the bound](../bound.md).
