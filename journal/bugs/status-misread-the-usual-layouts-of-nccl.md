# `status` and the alerts misread the usual layouts of NCCL

## Found by

The tester of the operator's tools: `status/job-with-both-backends-alerts-for-every-rank` and `status/status-blames-an-nccl-rank-behind-nvlink`.

## How it showed

With `cpu:taketurns,cuda:nccl` a job showed as two, and a hang made the alert fire for every rank. With several GPUs on a host, healthy ranks were called stuck, and no alert fired.

## Cause

The plugin has its own copy of the reporter, so such a process writes two pairs of files. A rank that waits on NVLink expects no data, just as a stuck one. One that only receives had no time of its last work.

## Fix

`status` merges the files of one process, and the rules join its series. Ranks that share their host with others are not blamed singly: the job is `stalled`, and the text names them. Received data counts as work.

## Cost

Among the ranks of one host, neither `status` nor the alert can name the stuck one.

## Test

`Copies.*` and the scripts.
