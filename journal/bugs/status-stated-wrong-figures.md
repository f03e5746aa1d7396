# `status` missed a second bad NIC, and stated two wrong figures

## Found by

The testers of the operator's tools.

## How it showed

`status/status-misses-two-slow-nics`, `status/status-invents-a-period` and `status/status-overstates-an-nccl-straggler`.

## Cause

All bad paths had to share one host. A job without pauses got a period of 1 s. A straggler's pause was compared with the first of its peers' that was near, which was their wait for it.

## Fix

Bad paths are covered with few hosts. A job without pauses has no period, and the nearest pause is compared.

## Cost

None is known.

## Test

`Nics.EachOfTwoBadHostsIsNamed`, and the scripts.
