# A sender from before a restore replaced its successor

[A lease](../fencing.md) has since replaced the wall clock and the heirs that this page describes.

## Found by

The tester of the core.

## How it showed

A sender restarted after a checkpoint, and hung. Both state folders were restored, and the job went on. The old sender woke, fenced its
live successor and delivered a stale message (`durable/woken-sender-replaces-a-restored-job`).

## Cause

A peer whose disk had the latest epoch was taken for the holder's heir, and its age was never compared. But a restored end issues
the same epochs again.

## Fix

Ages are always compared. A new holder's
incarnation is saved with its epoch, so it need not be known by that. After a restart, a peer that has slept lets the holder
come first for 0.3 s even if its disk has the latest epoch.

## Cost

That wait, for a successor that was paused while its peer was down. One whose monotonic clock jumps forward before it attaches is fenced, and so can a paused one be
after its peer's host has rebooted with a clock that is behind.

The holder itself can be fenced after such a jump, if its peer is restored to a state that does not name it. The fault search found that in
one of 50,000 seeds (`FaultSearchSeed.OpenBug*`). Admitting it would admit the sleeper too.

A restored end cannot protect a holder that it has not met since, beyond that wait.

## Test

`Succession.SenderFromBeforeARestore*` and `Succession.SenderThatWakesYieldsToAHolderThatARestored*`.

## Tried and failed

At first the epoch still overruled the wall clock's date, which let the sleeper in after a reboot (`durable/woken-sender-delivers-after-a-restore-and-a-reboot`).

A wait of 1 s outlasted short timeouts (`durable/paused-successor-outwaits-a-short-timeout`, `Succession.PausedSuccessorIsAdmittedWithin*`). It is now
limited by the timeout too.

Of 150,000 further seeds of the fault search, 17 end in that false `fenced`. In two more that have clock jumps, a sender refuses a finished receiver's Answers, and fails with `peer_silent`
(seeds 113909 and 124588). Two fail a check that does not allow for a finished sender that goes on alone between two known places (14059, and probably 107716). None loses data.
