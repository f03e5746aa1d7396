# A loop that failed without a word kept `recv` waiting

## Found by

The tester of the operator's tools.

## How it showed

A supervisor retried a sending loop whose second source was missing. The `recv` of that file never timed out.

## Cause

Each try asked for the first file, which restarted the timeout. A `send` that fails before it has a socket cannot announce that.

## Fix

An end that cannot open its file now opens an endpoint for a moment, and announces its failure.

## Cost

An end that cannot open its file reports that a moment later, and needs its port for that moment.

## Test

`transfer/retried-loop-without-its-file-keeps-recv-waiting`.

## Tried and failed

Counting a loop as failed after six starts broke `test_answers_keep_the_waiting_end_from_timing_out`, and was undone.
