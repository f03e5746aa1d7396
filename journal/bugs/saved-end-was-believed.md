# A sender finished on its saved end, although the receiver lacked the data

## Found by

The tester of streams.

## How it showed

`finish` succeeded toward a second receiver, during a repair, beside a receiver with a slow disk, and with extra empty
messages (`durable/finish-succeeds-toward-another-receiver`, `durable/finish-succeeds-during-a-repair`,
`durable/finish-succeeds-before-a-slow-receiver-answers`, `durable/finish-succeeds-for-unsent-empty-messages`).

## Cause

A sender with a saved end finished after 1 s without an Answer. Its state named no peer, it kept what it learned of a
loss only in memory, and it compared only bytes.

## Fix

The state names the receiver, and has a mark that the cursor is in doubt. The mark is saved before a seek is requested,
and also when a keepalive, a Detached or a Reset shows that the end is missing. A sender finishes alone only at its
timeout, toward the saved name, without the mark, and with the same count of messages. It then logs a warning.

## Cost

A rerun whose receiver is gone takes the whole timeout instead of 1 s, or 10 s if the stream has no timeout. State
format 1 names no receiver, so the first name that is used after the upgrade is taken for it. Only the last receiver is
remembered.

## Test

`SavedEnd.*`, `SavedPosition.*Report*`, `LabelledStream.*` and the fault search.

## Tried and failed

At first a Reset set the mark only for `aborted` and `diverged`, and did not wait for its save. The tester of the tools showed a sender that finished
alone after its receiver had reported `history_lost` (`durable/finished-sender-forgets-that-history-was-lost`). That code now sets the mark at any cursor, and takes
`acknowledged()` back. A Reset fails the sender only once the mark is saved. The other codes say nothing of what the receiver holds.
