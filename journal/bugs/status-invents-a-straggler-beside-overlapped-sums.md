# `status` invents a straggler beside overlapped sums

## Found by

The tester of the operator's tools.

## How it showed

Equal ranks overlapped each sum with their next step, and one was half a step behind. Nobody waited for it, yet it was said to compute for twice as long.

## Cause

All the time for which a collective is unfinished counts as waiting, and the rest as computing.

## Fix

None, and none was built. Counting only the application's own wait, as for messages, would mend this job. But DDP waits for its sums through futures, where the library sees no such wait, so its stragglers could go unnamed.
The backend would have to report when `backward()` blocks.

## Cost

None.

## Test

`status/status-invents-a-straggler-beside-overlapped-sums`, which is expected to fail.
