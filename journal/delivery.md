# Delivery

The design is in [the protocol](../docs/internals/protocol.md). This page records the choices.

## What counts as delivered

A transport's ack says only that a packet arrived, so a receiver that dies with it in memory has lost acknowledged data.

| Option | Cost | Verdict |
| --- | --- | --- |
| Log the payload at the receiver, and ack after the sync | Every byte crosses a disk. Ours took 0.6 to 2 GB/s; one stream carries over 3 | Too slow for gradients, and the application's own crash window remains |
| Ack when the application commits; keep no state | Nothing | Cannot resume. Kept as the ephemeral stream |
| Ack when the commit's cursor is synced at the receiver | One 128-byte write | A receiver restored from an old disk gets data twice, and nobody notices |
| The same, and the sender syncs its mark before it shows it | Two such writes, both off the data path | Chosen: either end is a witness for the other |

The sender holds a message until then, so the payload needs no disk. The receiver's `acknowledged()` waits for the
sender's save too. Without that, a paused receiver that wakes could believe in a commit that its successor also makes.

A restarted sender goes on from what the receiving application was *handed*, not from its commit. Going on from the
commit would be simpler, but the application may still commit the message in its hands, and a sender with other bytes
would then be acknowledged for them. Without the digest check at that place, 13 of 2,000 search seeds fail.

## Fencing

Epochs from a counter on the holder's own disk restart at a wipe, and epochs from a clock go back. So the peer issues
them. A newcomer must quote the epoch that it replaces, or a delayed packet of a dead process would unseat a live one.
That is rare: without the rule, 1 of 2,000 seeds fails.

One case stays ambiguous. If the issuer's disk is wiped and later restored, an epoch from before the wipe looks like a
successor's, and a healthy end fails with `fenced`. Random epochs would not help, since the end could still not tell which
came later. We chose the visible failure over a guess.

## The output file

`recv` must never write an acknowledged byte again, must replace the torn tail that a power cut leaves, and must not
destroy a file that was named by mistake. With a wiped state folder it cannot tell these apart by position.

- *Refuse any output that exists* is safe, but then a lost state folder costs the whole transfer.
- *Offer the file's length and digest as the receiver's place* sends nothing twice. It needs an invented message number,
  and one wrong byte of torn tail refuses the whole file.
- *Compare what arrives with what is there*, the choice, costs a second trip over the network in a rare case.

Comparing alone was not enough. An older version of the same file matches for a while, the matched part is committed, and
on the next run the rest looks like our own torn tail. So the state folder records how long the file was when it first
met it, and those bytes are never changed.

Writing and syncing have a thread each, and every write starts its write-back at once. One sync then covers all that was
written during the last. A large file arrives faster than `dd conv=fdatasync` copies it locally, so we stopped there.

A changed source is noticed by its size and modification time at every read. That time can be set back, while the inode's
change time cannot but also moves at a `chmod`. So a moved change time makes the sender check its digest before it sends
the end.
