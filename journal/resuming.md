# Resuming by identifiers

## The problem

Two known wrong answers came from the same habit: where two situations looked alike, a resuming stream guessed.

- A stream that began under state format 1 kept a CRC-64 for its digest. Records that end in their own CRC-64 cancel it, so a changed record was acknowledged.
  To keep such streams working, the second digest had reached 35 files, with tails in frames and `CrcBridge`, which guessed the digest that a caller wanted.
- A receiver that resumed beyond its last commit guessed from `.arrivals` whether its state led to that cursor. A backup with over 4,096 uncommitted
  messages looked like a kill, and vouched for another run's bytes.

Both had deterministic tests that expected the fault. They are now `UpgradedDigest.NoRecordFromBeforeTheUpgradeIsAcknowledgedAgain` and
`ReceiverJumpsAhead.LetsNoBackupFromBehindALongBacklogVouchForItsRun`.

## The digest

| Option | Result |
| --- | --- |
| Compute the CRC up to an agreed byte, and the fingerprint after it | Not built. It keeps every usage, and also the wrong answer. |
| Let the sender supply the fingerprint of the old bytes | Not built. Nothing would check it against the receiver's bytes. |
| Treat the CRC as an opaque number, and continue the fingerprint from it | Chosen. |

Safety then needs no flag at all. A digest is only ever continued and compared, so bytes from before the CRC can never match. `crc_bytes` serves only to fail
early with a useful error, and to forget digests that would fail the right bytes. It is claimed only where it is certain: for a digest of over 52 bits, or a
cursor that the state leads to. The first draft inherited it from any state, which would have refused a converted stream on an old backup.

An old sender is usually killed a little behind its receiver, and cannot bridge that gap. It fails once, and saves the receiver's cursor. Only state of the earlier
release may do so. A sender on an empty disk would otherwise be spliced onto any old receiver by its second run.

What users lose: a sender cannot repeat bytes from before the upgrade, and a repair from byte zero of such a stream is not compared with what was delivered.

## The history

A cursor carries 56 bits of the receiver's incarnation, and each save names its own. One incarnation hands over one sequence of bytes, so a match proves that the
history leads to the cursor. Without a match the stream resumes, and forgets its commits.

The wrong guess was that seven spare bytes made the field free. `running_total.cpp` takes a cursor apart with a structured binding, and stopped compiling. `Cursor` now
binds to its four old fields. Python's tuple could not both keep four items and carry the issuer through JSON. JSON is the documented way to save it, so it has five.

The sender still saves the ends of its acknowledged messages, to refuse changed bytes in a repair. They no longer acknowledge a repeated message.

What users lose: a repeated flush between two commits, and any repeated flush of a finished sender without its receiver. Twenty reproducers went with these usages, the old
digest and `.arrivals`. The 37 oldest scripts about streams pass unchanged.

## Confirming the end

A receiver that restarted after committing the end failed if its sender had closed the stream. Letting it finish at its timeout was not built: its `commit` would
return although the sender may not have saved the end, and a later loss of its disk would go unnoticed. Repeating the Offer among the last words was written and
dropped, since it would attach a closed sender to the next receiver of that name. A `Confirmation` frame attaches nothing. If the sender's process has exited, nobody can
confirm, and that is a stated limit.

## Mutual waits

Streams read `/proc/self/task` to prove that no thread could end a wait, and failed only then. Any timer, handler or second thread defeated that. Now a ring of declared waits
shows as stalled whatever else the process has, and never fails. A program with a thread for each stream can show as stalled until that thread first uses its stream.

## Checks

`Backups.InAnyMix*` reopens a stream 30 times from random mixes of every disk and cursor that it has had, with CRCs, other runs and changed records. It passed 20,000 seeds.
With the check of the issuer taken out, it failed at seed 32.

`Outbox`, `Inbox` and `StreamEnd` were then divided, and gave up `Ledger`, `Liveness`, `SenderWaits` and `ReceiverWaits`. The fault search's traces of 300 seeds were
the same before and after. Ephemeral streams still run through the same `Outbox` and `Inbox`, so durability is not yet a layer above them.
