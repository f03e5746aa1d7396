# A batch that sent every file from one path shifted by one

## Found by

The tester of the operator's tools.

## How it showed

A loop wrote each file to one path, and two in a row were equal. The first `recv` was killed just after its file, and
run again. It confirmed the second `send`, so each later file landed one output early, and all ends exited 0
(`transfer/batch-from-one-path-shifts-after-a-late-kill`; 1 of 200 batches under random kills).

## Cause

A sender's label was only its file's path, so the next sender looked like the last one on an empty disk. It is the
mirror of [the receivers' fault](batch-through-one-path-got-the-wrong-file.md).

## Fix

Half of a sender's label is now its state folder's path too. A receiver ignores that half only while the
transfer is under way (it has part of the file, or has attached, and has not ended), since no loop can have gone on then.

## Cost

A sender that has lost its state must name its folder as before unless the transfer is under way. Otherwise both fail with
`diverged` until the receiver's state folder is removed.

## Test

`Batches.test_next_sender_of_an_equal_file_at_the_same_path`, which failed before.

## Tried and failed

A loop that removes and reuses one state folder is exactly a replaced machine, which must catch up. That stays part of
the known issue of transfers that cannot be told apart.

The first fix ignored that half until the end was committed. A finished `recv` whose output had been taken away starts
again from nothing, and took the next file (`transfer/rerun-recv-without-its-output-takes-the-next-file`, and
`Batches.test_next_sender_at_the_same_path_once_the_output_was_taken_away`, which failed before).

The second decided when the stream was opened, so a `recv` that had been running since then refused a sender that came back
with a new folder (`transfer/send-with-a-new-state-folder-cannot-resume`, and
`Batches.test_sender_returns_with_a_new_state_folder_to_a_running_receiver`, which failed before).
