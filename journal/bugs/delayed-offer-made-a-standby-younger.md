# A delayed Offer let an older process replace its successor

## Found by

The fault search, at seed 5039367.

## How it showed

A sender that had slept briefly was kept waiting as a standby. The receiver was then paused for 0.2 s, and admitted it on waking.

## Cause

Each Offer was judged alone. One that has waited in a socket understates its sender's age.

## Fix

The issuer remembers the last incarnation that it found older than the holder, with the best bound on its opening.

## Cost

None. A process whose every Offer is delayed by more than its lead in age still seems younger.

## Test

`Succession.StandbyDoesNotSeemYounger*`.

## Tried and failed

Nothing.
