# A signal handler ran beside a collective that had moved to copies

## Found by

Testers and a review.

## How it showed

A handler saw part of a gather, and what it wrote was later overwritten by the result. If it called `share_memory_()`, the result went to freed memory and the rank crashed. One that waited for a callback by an `Event` hung.

## Cause

A call for which a rank was late went on in copies, and came back to remembered addresses after the handler. Its callbacks were put off meanwhile.

## Fix

[Handlers wait for the calls, or are put off](../putting-handlers-off.md). The detours of collectives are deleted.

## Test

tests/system/torch/test_held_collectives.py, `torch/handler-that-shares-a-tensor-loses-its-sum` and `torch/handler-that-swaps-weights-spoils-a-devices-sum`.
