# A batch that received every file at one path got the wrong file

## Found by

The tester of the operator's tools.

## How it showed

A loop took each file as `incoming` and renamed it. When the sender's loop ran again from the top, the finished first
`send` filled the second output, and both ends exited 0 (`transfer/batch-through-one-path-gets-the-wrong-file`).

## Cause

A receiver's label was only its output's path, so the next receiver looked like the last one on an empty disk.

## Fix

Half of a receiver's label is now its state folder's path. A receiver with no state and an output that holds bytes
ignores that half, since the bytes are compared anyway. So a lost state may still come back under another name.

## Cost

A receiver that has lost both its state and its output must name its state folder as before, or the sender needs a new
one.

## Test

That script, and `Batches.test_next_receiver_at_the_same_path`. Both failed before.

## Tried and failed

A loop that also reuses one state folder's name, and removes it after each file, is exactly a replaced machine, which
must catch up.

The first fix left that half out of the label itself, and the sender remembered it so. The tester of the change got the wrong file
again after one lost state (`transfer/resumed-batch-through-one-path-gets-the-wrong-file`, and
`Batches.test_new_state_folder_for_the_same_output_resumes`).
