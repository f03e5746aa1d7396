# A rank closed its groups too early, or too slowly

## Found by

The testers of the connectors and of the clients.

## How it showed

An exit handler found its group closed, a callback was killed, and a late rank lost a broadcast
(`connectors/torch-exit-*`). Under PyTorch 2.7's debug mode, `destroy_process_group` cut a sum short
(`clients/torch-destroy-cuts-collectives-in-debug-mode`). After an exception it took 2 s for each group
(`connectors/torch-destroy-waits-for-each-group`).

## Cause

The backend closed in an ordinary exit handler, with 2 s for each group whatever the reason. The old debug wrapper does
not pass `shutdown()` on.

## Fix

The groups close after all exit handlers. Without an exception, the rank waits for its collectives and callbacks. The
backend wraps `sys.exit` to learn the status. That misses a bare `raise SystemExit`, so collectives that have no Python
callback are waited for after it has ended, and only for 2 s if the status is an error. Groups share one grace period.
`shutdown()` and `abort()` reach the backend past the old wrapper. A chain of callbacks is followed for 16 links.

## Cost

A rank that ends by a bare `raise SystemExit(1)`, with a callback on an unfinished collective, waits for it for up to
the timeout, as with Gloo.

## Test

tests/torch/test_leaving.py.

## Tried and failed

Nothing.
