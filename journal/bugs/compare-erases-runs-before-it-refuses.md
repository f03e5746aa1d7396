# `compare` erased earlier runs before it refused, and could not read a pipe

## Found by

The tester of the operator's tools.

## How it showed

`compare --policy tcp-bbr` emptied the runs in `--out`, and then said that the policy needs the kernel fabric. A scenario from `/dev/stdin`
was refused for lacking its `duration`.

## Cause

It checked the policy only when it played, and it read the file once more for the `fair` run.

## Fix

It checks first, as `sim` does, and parses the text that it has already read.

## Cost

None.

## Test

`test_compare_refuses_before_it_erases_and_reads_a_pipe`, which failed before.

## Tried and failed

Nothing.
