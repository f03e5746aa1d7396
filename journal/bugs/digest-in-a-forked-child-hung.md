# A digest in a forked child hung

## Found by

The tester of the core.

## How it showed

A child's `extend_digest` never returned, if another thread had been digesting at the fork (`endpoints/digest-in-a-forked-child-hangs`).

## Cause

The child inherited the lock of the endpoint's `CrcBridge` while it was held.

## Fix

All bridges share one lock, which each fork takes.

## Cost

Endpoints of one process share that lock, which is never held during a digest.

## Test

`ForkedChild.CanDigestThoughAnotherThreadWasDigesting`.

## Tried and failed

Nothing.
