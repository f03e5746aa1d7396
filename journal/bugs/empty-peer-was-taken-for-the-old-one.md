# A peer with an empty folder was taken for the old one

## Found by

The tester of known bugs that had no test. The tester of the changes to streams found the case of a restart.

## How it showed

A sender that was cut off and replaced delivered to a wiped receiver (`durable/cut-off-sender-delivers-to-a-wiped-receiver`), also after
restarting in its folder (`durable/restarted-predecessor-delivers-to-a-wiped-receiver`). Another worker at a stale address acknowledged a
whole shard (`durable/empty-worker-acknowledges-anothers-stream`).

## Cause

An end saw that its peer's state had changed, and guessed that this was the same worker, and that it had forgotten no successor.

## Fix

It fails with `fenced`, and says to reopen the stream. [The page on fencing](../fencing-by-ages.md#the-argument) has the exceptions, and what was
tried.

## Cost

A running end must reopen after its peer has lost its folder, or set `accepts_new_peer`, as `send`, `recv` and the lab's workers do.

## Test

`EverySuccession.*`, `PeerIdentity.AnEmptyWorker*`, `Succession.EndThatHasAttached*`, `Succession.SuccessorThatIsRefused*` and
`Succession.SenderThatRestarted*`.
