# A sender that repeated its messages could not resume

## Found by

The tester of the operator's tools, the tester of the core, and the tester of known bugs that had no test.

## How it showed

Its flush failed with `aborted` after an upgrade from 0.3 that followed a kill (`durable/upgrade-after-a-kill-forgets-every-commit`), or
after the receiver had lost its state (`durable/lost-receiver-state-fails-a-repeating-sender`). It could not open at a `queued()` from
before a flush (`durable/queued-cursor-cannot-be-resumed-from`), and it waited out an old lease again
(`durable/plain-restart-waits-for-an-old-lease`).

## Cause

In each case a fact was known and not used. The `.arrivals` of format 2 were not read, the sender's own history vouched for nothing, and the
end of a wait was not saved.

## Fix

A receiver keeps the commits of format 2 if its arrivals hold both the last of them and its cursor. A sender's history acknowledges repeated
messages once the receiver has shown that it has the same bytes at the saved cursor. That history also gives a cursor its missing digest.
The sender saves its state when its wait for a lease has ended.

## Cost

One more read at the first opening after an upgrade.

## Test

`UpgradeBeyondTheCommit.*`, `SavedPosition.VouchesFor*`, `SavedPosition.Gives*` and `Lease.PlainRestartDoesNotWait*`.

## Tried and failed

At first any cursor with the right counts got the digest. The tester of the changes to streams then finished a stream whose bytes another
run had replaced (`durable/cursor-without-a-digest-takes-that-of-other-bytes`). Such a cursor now names its issuer.
