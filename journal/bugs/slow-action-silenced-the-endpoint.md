# A slow callback from `with_transport` silenced the endpoint

## Found by

The tester of the runtime.

## How it showed

A callback of 3 s failed an idle stream at its sender (`endpoints/slow-transport-callback-silences-the-endpoint`). So did a slow
action, and opening a durable stream within one.

## Cause

Actions and their callbacks held the endpoint's lock throughout, since they are promised the transport to themselves.

## Fix

An action only reserves the lock, and takes it for each call. The reservation lapses after 0.1 s, and other threads then serve
the network between its calls. Other actions, conditions of `wait_until` and `close` still wait for its end.

## Cost

Each call in an action takes the lock. Streams can change under an action that has lasted 0.1 s.

## Test

`LongCalls.*`.

## Tried and failed

Releasing the lock from the start was rejected: a stream could fail between any check and the call that relies on it.
At first, threads that waited for an action's end kept no order, so a run of slow actions starved them
(`endpoints/long-actions-starve-other-threads`).
