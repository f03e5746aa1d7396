# The doctor answered up to 200 Hellos in a second

## Found by

The tester of the operator's tools.

## How it showed

`doctor/doctor-answers-200-hellos-in-a-second`.

## Cause

The limit of 100 was for fixed seconds, so two could follow each other.

## Fix

It counts the answers of the last second.

## Cost

None.

## Test

The script runs as a test, and failed before.

## Tried and failed

Nothing.
