# A successor repeated what its elder had just taken

## Found by

A tester.

## How it showed

A successor read its cursor from a shared journal and opened the stream. The elder then took a message, and the successor was handed it again.

## Cause

The lease kept the two from handing over at the same time, but the cursor was read before the wait.

## Fix

With a folder, the elder is handed nothing that arrives after the opening. It also leaves in its file how far it has taken or committed since. The sender also knows when its last receiver took a message. A successor whose cursor is before that fails with `history_lost`, and says to read it again.

A tester broke the first fix three times. An elder that closed at once left no count, and now does so as it closes. A successor that opened again no longer read the elder's file, and now reads the last eight. An elder with a hung mount could leave nothing, so the sender's knowledge now counts with a folder too. A commit that came before the opening used to fail the sender as well, and now fails only the successor if the elder was still heard after that opening.

## Test

`SharedJournal.*`, `durable/replaced-receiver-acts-after-its-successors-opening`, `durable/reopened-successor-forgets-its-elders-count` and `durable/elder-with-a-hung-attempts-folder-repeats-messages`.

## Cost

A takeover from a busy receiver can need a second opening. [One case remains](../one-lease.md#what-remains).
