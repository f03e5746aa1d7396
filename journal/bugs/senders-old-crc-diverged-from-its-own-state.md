# A sender's old CRC diverged from its own state

## Found by

A developer.

## How it showed

A seekable sender's stream had changed to the fingerprint, but its application was killed before it had saved a new cursor. The sender then failed
with `diverged` at every opening.

## Cause

It compared the cursor's CRC with the fingerprint that its state had for the same bytes.

## Fix

A seekable sender whose cursor has a CRC, within the bytes of a state with the fingerprint, starts at that state and asks for a seek there. That
checks all the bytes that the cursor stood for.

## Cost

Such a sender reads its source up to that place once more.

## Test

`UpgradedDigest.SenderThatIsKilledWithItsOldCursor*` and `UpgradedDigest.SendersCrcResumes*`, which failed before.

## Tried and failed

Dropping the state's history in place of the cursor was rejected, since it may be the only sign of a changed source.

A sender that cannot seek **still** fails, if its cursor and its stream are from times with different kinds of digest (`UpgradedDigest.OpenBugASendersCrc*`).
Only the bytes link a CRC to a fingerprint, and it has not promised to read them again. Opening it at the stream's start resumes it.

The request at the opening could be [replaced before it was answered](seek-to-a-replaced-request-diverged.md).
