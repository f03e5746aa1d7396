# A receiver with a restored state took the next file of a batch

## Found by

The tester of the operator's tools.

## How it showed

A loop sent a growing log from one path. The first `recv` got back a state from the middle of its transfer, and ran again. It took the second
version into its finished output, and both ends exited 0 (`tools/restored-recv-takes-the-next-file-at-one-path`).

## Cause

A receiver [admits a sender with another state folder](batch-from-one-path-shifted.md) while its transfer is under way, and judged that by its state alone.

## Fix

A sender's label also stands for its file's size. A receiver whose output is as long does not count as under way, whatever its state says.

## Cost

A sender that has lost its state must name its folder as before once the whole file is written, and not only once it is committed. An
output that lacks under four millionths can count as whole. Both ends then fail with `diverged`, and say what to do
(`tools/copy-that-lacks-a-few-bytes-refuses-a-new-state-folder`, which is expected to fail).

## Test

`Batches.test_next_sender_at_the_same_path_once_the_receivers_state_was_restored`, which failed before.

## Tried and failed

A hash of the size missed a source that had grown since the backup (`tools/restored-recv-takes-the-next-file-after-the-source-grew`, which
runs in CI). Sizes in steps of 0.4% refused a sender that was nearly done (`tools/nearly-whole-copy-refuses-a-new-state-folder`, also in CI).
A source that has shrunk since the backup is still missed, since its whole copy looks like a part of the longer one. Admitting such a sender only to a process that had heard the last one would refuse it after a plain kill of both ends. If the output is restored with
its state, nothing is left to tell by, which is the known issue of transfers that cannot be told apart.
