# Fixes of `status` misjudged other jobs

## Found by

The tester of those fixes, and for the last row 20 runs of a script on loaded cores.

## How it showed, and why

| Script in `status` | Cause | Fix |
| --- | --- | --- |
| `one-background-sum-hides-a-pipelines-hang` | One collective during a wait marked all like it as a listener's. | Only the last wait counts, and only if the collective was the larger. |
| `status-blames-a-rank-that-had-finished` | An orderly departure counted as the first sign of a failure. | The exit code is recorded instead. |
| `status-fails-a-job-for-an-unused-prefetch` | A receive that failed at once counted as needed. | It does not. A job whose ranks all exit 0 has succeeded, unless a collective failed or a rank died. |
| `status-misses-a-death-under-srun-with-rank-set` | `RANK` hid Slurm's variables. | Any launcher counts that has started all the ranks. |
| `alert-misses-a-hang-in-an-unnamed-pipeline` | Each stage took `run` from another group. | Only a group of the whole job gives it. |
| `alert-calls-an-nccl-job-that-posts-ahead-deadlocked`, `alert-calls-a-rank-outside-a-subgroup-hung` | All waits without a named peer were alike. | A posted receive shows no deadlock. A wait in a subgroup counts only if no rank works. |
| `status-calls-nccl-work-beside-a-barrier-hung`, `status-blames-a-rank-that-waits-in-the-other-backend` | One backend's facts replaced the other's. | Both count. |
| `second-backend-hides-an-nccl-straggler`, `job-with-both-backends-stays-failed` | The same. | The same. |
| `abandoned-nccl-connect-is-a-wait-for-good` | Old NCCL drops a connection without a word. | The wait lapses 3 s after the last poll. |
| `status-calls-a-work-queue-hung` | Its messages passed for heartbeats. | [That rule was undone](../record-of-waits.md#what-remains). |
| `status-calls-a-cancelled-job-failed` | The first of several ranks to go was blamed. | The job is `unknown` if a second one was seen to go. |
| `healthy-namesake-silences-the-hang-alert` | The rules joined the processes of one name, host and rank. | They join by a new label, `pid`. |
| `status-blames-the-nccl-rank-that-awaits-a-connection`, once in 20 | A job's first pauses were taken for its rhythm. | A rank that expects data is blamed by them only if all do. |

## Cost

One more write at a process's exit, for which it waits up to 0.1 s. The shared library can no longer be unloaded, since `on_exit` has no such hook. No alert fires for a stuck rank of a subgroup while other ranks work.

## Test

The scripts, and `Recorded/Waits.ExitCodes*`.

## Still open

If a cancellation takes just one rank a moment before the rest, the files are the same as after a death under torchrun. The finding names both causes.
That also happens if the second rank's end is not written in time: `status/status-calls-a-cancelled-job-failed` has 30 ms for it, and still failed in two of three runs on loaded cores.
