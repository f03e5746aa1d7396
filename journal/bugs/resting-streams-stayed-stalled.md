# Resting streams stayed stalled after a cut of their replies

## Found by

The tester of the core.

## How it showed

Two seconds after the repair, up to 40 of 30,000 receivers still showed `stalled`
(`endpoints/resting-streams-stay-stalled-after-a-cut`).

## Cause

A heartbeat that said that the sender was deaf could arrive after the session had recovered. It stalled its own stream,
whose sender then rested and sent no other.

## Fix

While a stream rests, only its session is judged by such heartbeats.

## Cost

None.

## Test

`Resting.StreamsKeepFlowingIfHeartbeatsFromACutArriveAfterItsRepair`. Without the fix, 1,174 of its 10,000 receivers
stay stalled.

## Tried and failed

A test that only ended the cut at many moments passed without the fix, since the simulated path holds no heartbeat for
long enough.
