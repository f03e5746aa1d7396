# Reading the CPU quota allocated on the data path

## Found by

CI, at a load of 165.

## How it showed

`DataPath.AllocatesNothing*` counted 74 allocations for a limit of 50. Beside five busy loops for each core, it failed in 5 of 12 runs.

## Cause

A thread that polls reads the control groups' files every 10 s, and ten times a second under a quota. That took some 40 allocations. Only on a busy machine did the test last long enough to meet it.

## Fix

The files are read into buffers on the stack. The same load then failed none of 12 runs.

## Cost

None.

## Test

`CpuQuota.IsReadWithoutAllocating`.
