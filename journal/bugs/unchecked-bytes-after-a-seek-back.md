# Other bytes replaced acknowledged ones

## Found by

The tester of streams.

## How it showed

After a seek back, changed messages were handed over and acknowledged (`durable/other-bytes-pass-after-a-seek-back`). A
checkpoint of `queued()` also hid changed messages (`durable/queued-cursor-hides-a-divergence`).

## Cause

The sender knew a digest only at its saved cursor, and sent before its queue had reached that. It digested a message
only as it sent it, so `queued()` had no digest, and passed for the saved cursor.

## Fix

The sender saves the ends of its last 8,192 messages. A message below the saved cursor is digested when it is queued,
and sent only once it has matched a saved place.

The next place may be far off: before those 8,192 messages, where one save covered more than 144, or if the bytes are
now split differently. The sender then holds messages back for as long as the application keeps queueing. If the
application flushes, or queues nothing for 0.5 s, it is asked to seek to the saved cursor, which proves its source, and
then back again.

## Cost

A save writes up to 4 KB instead of 128 bytes, and a state file grows to at most 1 MiB. A long repair can cost one more
pass over the source. The proof is only as good as the digest that the application passes to `seek()`.

## Test

`SavedPosition.KeepsOtherBytesFromAReceiverThatIsRepaired`, `SavedPosition.ChecksARepairThatIsLongerThanItsHistory` and
`SavedPosition.IsNotTakenForACursorThatWasQueuedWithOtherBytes`.

## Tried and failed

Holding everything back until the saved cursor would make a sender that flushes each step unable to repair. A first pass
over the source has the same fault. Failing as soon as a changed message is queued leaves nobody to tell the receiver,
so that waits for the Answer.
