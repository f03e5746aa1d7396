# A version vouched for bytes that were not sent under it

## Found by

A tester.

## How it showed

- A flush succeeded under a new version, with nothing sent.
- A sender sought to another run's checkpoint, far behind its history, and continued those bytes.
- A sender that attached at another file's checkpoint saved it beside its old version, which then vouched for it.
- A stream from before release 0.3 took its first version on trust.

## Cause

Only sending compared versions. The sender's record counted for every place before its saved cursor, and that cursor could jump.

## Fix

Another version fails the stream at its opening or at the Answer, and every wait for an acknowledgement asks whether the source is known. A seek needs the same digest in the sender's history, or the receiver's record. No later cursor is saved beside a version that does not cover it. A first version needs the source to be shown, which now works across a CRC.

## Test

`Resuming.ReportsNo*`, `Resuming.SavesNoLaterCursor*`, `Resuming.SeeksBeforeItsHistory*`, `EveryChangeOfVersion.*`, and three scripts in `durable`.

## Cost

A resumed sender must show its source before it flushes, too. A stream from before release 0.3 must show it once, or set `checks_source` once.
