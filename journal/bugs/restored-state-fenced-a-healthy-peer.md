# A restored state fenced a healthy peer

## Found by

The tester of streams.

## How it showed

After a fresh start, a sender was restored from an older job's backup, and the live receiver failed with `fenced`
(`durable/restored-state-fences-a-healthy-peer`).

## Cause

Epochs from two histories were compared.

## Fix

Each state file has a random identity, and remembers its peer's. Between two ends that each remember another, epochs are
void, and ages decide.

## Cost

Two copies of one identity can still be confused.

## Test

`Succession.StateFromAnotherHistoryFencesNobody`.

## Tried and failed

Nothing.
