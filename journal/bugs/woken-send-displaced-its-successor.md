# A woken `send` displaced its successor

## Found by

A tester.

## How it showed

A `send` that was frozen before it had attached woke, and took the transfer from a later one, which exited with 1.

## Cause

The commands set `accepts_new_peer`, so the last to arrive won.

## Fix

Without attempts, a sender that was opened before the present one waits for as long as that one is heard. The age only delays.

## Test

`Succession.SenderThatWakesWithoutAttempts*` and `transfer/woken-send-fences-its-successor`.

## Cost

None.
