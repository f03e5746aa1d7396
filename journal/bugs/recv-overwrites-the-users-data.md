# `recv` overwrote data that was not its own

## Found by

The tester of the operator's tools.

## How it showed

With a damaged state file, or after a kill before the first commit, an unrelated file at the output's name was replaced
whole. With a restored state folder, the user's changes to a finished output were overwritten. A moved output with
garbage at its end could never resume. The scripts are `transfer/damaged-receiver-state-overwrites-another-file`,
`early-kill-lets-recv-overwrite-another-file`, `old-receiver-state-overwrites-the-output` and
`moved-output-cannot-resume`.

## Cause

The claim said that everything after the saved cursor was garbage, for ever, and knew the file only by its path and
inode, which `cp` keeps.

## Fix

Bytes are replaced in one place, `OutputFile::discard_from`, and only if a power cut can have left them. They must lie
under a claim, and be no more than can be in flight (96 MiB). Unless they are all zeros, the file must also match a
saved cursor or begin with 64 KiB of the sender's bytes, and a copy is kept in the state folder. The claim is dropped
when the transfer finishes, and when the sender knows of a later acknowledgement than the receiver's state does. It
matches by inode, by path, or by the path from the state folder. The records of earlier releases are still read.

If both ends' states are restored to the middle of a transfer, a user's edit near the end of the output cannot be told
from a power cut's remains, which must be replaced. That is why the copy is kept.

## Cost

Up to 96 MiB of memory, and of the state folder, once after a power cut. Garbage after an old state's cursor is now
refused, as after a lost state.

## Test

The scripts run as `transfer.*` tests. `tests/system/transfer/test_resuming.py` has the kept copy, the bound, and a move to
another folder. All failed before.

## Tried and failed

The first fix dropped the claim whenever the sender knew of more than the receiver's cursor, which also holds throughout a
repair, so a power cut in one could not resume. The claim now records what the sender knew when it was made. The copy also
filled a small state disk, and now goes beside the output then. The tester of this change found both:
`transfer/power-cut-during-a-repair-cannot-resume` and `small-state-disk-cannot-resume-after-garbage`, which run as tests.

An extended attribute or a file beside the output would survive a restore of the state folder. Neither was built: not
every file system has the first, and the second is lost when the output is moved.
