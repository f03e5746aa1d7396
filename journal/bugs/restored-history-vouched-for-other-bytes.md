# A restored history vouched for another run's bytes

## Found by

The tester of the changes to streams.

## How it showed

A sender's state was restored from an earlier run with other bytes, and its application resumed just beyond it, at a cursor of its own. A later rerun with the
earlier run's bytes had its flush succeed (`durable/restored-history-vouches-for-other-bytes`). One with the right bytes failed with `diverged`.
A receiver's restored state did the same, beside a sender that had lost its own (`durable/restored-receiver-vouches-for-other-bytes`).

## Cause

The history kept its old places when the saved cursor jumped to one that no digest linked to them. The [check between commits](rerun-could-not-flush-between-commits.md)
took a jump of one message for none, and a finished sender without its receiver trusted every place.

## Fix

When the cursor moves on after such a jump, the history is kept only if the receiver's Answer has shown the same bytes at the saved cursor. After a plain kill it has.

A receiver whose application resumes at a place that its history lacks has no such witness. So it syncs each message's place to its `.arrivals` file before the
hand-over. It keeps the history only on proof: that file must have both the cursor and the commit before it. After a kill it has, since no arrival is
saved until the commits have reached the place at which the receiver resumed.

The file cannot tell if that commit lies over 4,096 messages back. The history is then dropped if it lacks the commit that the arrivals' record names, or if the sender shows
that the state is not the latest, by having more acknowledged than it has, or anything under another identity.

## Cost

If the receiver no longer remembers that place, the earlier history is lost, as if the sender's state had been. A receiver that resumes at a cursor that is no commit
also loses its history if its arrivals are missing or damaged, or if it goes back to a cursor that has left them. Release 0.2 lost the history at every restart.

A durable receiver has a second state file of up to 1 MiB. A step that is sent and flushed takes three syncs in place of two, and a stream moves at most one window, or 4,096 messages,
for each sync. `recv` and the lab's workers resume only at a commit, so they clear `saves_arrivals` and pay nothing.

## Test

`JumpAhead.*` and `ReceiverJumpsAhead.*`. Those that leave no place failed before.

## Tried and failed

Looking for gaps in the messages' numbers was not enough, as above. Dropping the history at every jump would lose it at most kills of a seekable sender.

The receiver at first went only by its sender. Where that shows nothing, as with an empty disk, both ends saw just what they do after a kill between the
application's save and its commit (`durable/restored-receiver-vouches-for-other-bytes`, `durable/receiver-from-a-dropped-branch-vouches-for-it`). Dropping the history
for a sender with an empty disk failed correct programs for good after that kill (`durable/kill-before-a-commit-drops-the-history`). The rule also dropped a sound history for a
sender's backup from before it last lost its state (`durable/senders-older-backup-drops-the-history`).

The first rule for the arrivals looked for signs of a restore, and otherwise went by the sender. Testers found three restores that showed no such sign
(`durable/newer-arrivals-vouch-for-a-restored-history`, `durable/receiver-that-goes-back-vouches-for-another-run`, `durable/backup-of-a-running-receiver-vouches-for-its-run`).
So the rule now asks for proof.

The wrong answer is **still open** for a state that was backed up while over 4,096 messages were handed over and not committed, if the other run's cursor lies among the earliest of
those (`ReceiverJumpsAhead.OpenBug*`). Both files and the sender then show just what they do after a kill, where dropping the history fails a correct program
(`ReceiverJumpsAhead.KeepsItsCommitsAfterAKillFarBeyondThem`). An application may take any number of messages before it commits, so no file of bounded size can know them all.

Saving the arrivals without waiting for them was dropped, since a kill could then cost a correct program its history.
