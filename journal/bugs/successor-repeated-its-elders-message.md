# A successor repeated what its elder had just taken

## Found by

A tester.

## How it showed

A successor read its cursor from a shared journal and opened the stream. The elder then took a message, and the successor was handed it again.

## Cause

The lease kept the two from handing over at the same time, but the cursor was read before the wait.

## Fix

With a folder, the elder is handed nothing that arrives after the opening. It also leaves in its file how far it has taken or committed since. Under counted attempts the sender knows when its last receiver took a message. A successor whose cursor is before that fails with `history_lost`, and says to read it again.

## Test

`SharedJournal.*` and `durable/replaced-receiver-acts-after-its-successors-opening`.

## Cost

A takeover from a busy receiver can need a second opening. [One case remains](../one-lease.md#what-remains).
