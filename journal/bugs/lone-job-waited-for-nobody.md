# A lone job waited for a rival that did not exist

## Found by

A tester of the control law.

## How it showed

A lone ring began to pause in every burst, and ran 1.3 to 1.5 times as long as under `fair`.

## Cause

Acks bunch up in a ring, so its best rate was too high, and each burst seemed to share a link with a queue for each host. A burst that waited could not refute that, and any fast moment after a wait counted as a success.
A smaller burst also passed for a higher rate, which is full proof.

## Fix

Each burst that waits uses up evidence, which only bursts that do not wait can renew. A wait counts as a success only if the burst then sent a quarter faster than those that did not wait. Rates are compared, and not solo times.

## Test

`OwnQueues.ALoneRing*` and `sharing/lone-job-waits-for-a-rival-that-does-not-exist`.
