# A pause failed a healthy `send` or `recv`

## Found by

The testers of file transfers and of known bugs.

## How it showed

`transfer/pause-fences-a-first-receiver` and `pause-during-the-peers-restart-fences-a-lone-sender`: an end with no successor failed with
`fenced`.

## Cause

A stream that is frozen while its peer is away [cannot rule out a successor](../fencing.md), and the commands passed that failure on.

## Fix

If no successor is known, the command reopens its stream, as a second run would. Unlike a message, a byte of a file does no harm by coming
twice, and both ends compare the whole file before they succeed.

## Cost

If a peer has lost all record of a successor, the older process can now take the transfer back, and the successor then fails with `fenced`.

## Test

Those scripts. `kill_storm.py` no longer excuses any fenced end, and `test_paused_sender_wakes_fenced` still holds.

## Tried and failed

Nothing.
