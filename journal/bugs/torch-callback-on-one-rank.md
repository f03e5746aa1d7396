# A collective that only one rank starts in a callback times out

## Found by

The tester of the clients. Release 0.2 and Gloo run this program.

## How it showed

Rank 0 made a sum in a callback and waited for it. Rank 1 made the same sum directly. Both waited for the timeout
(`torch/torch-collective-in-one-ranks-callback-times-out`).

## Cause

Callbacks' collectives have a sequence of their own, and [are paired only with each other](torch-callbacks-pair-wrong-collectives.md).

## Fix

None. It is a known issue, and the error says what to change.

## Cost

None.

## Test

The script, which is expected to fail.

## Tried and failed

Two fixes traded the visible failure for wrong sums, and both were taken out. The first guessed from a rank's further calls.

The second paired the two calls once no rank could make another: Python had one thread, that was blocked on the call, and the rank had
made no call since attaching. But by then the backend may have put that rank's callbacks into the order of attachment, while the other
rank made its plain calls in the order in which they would have run (`torch/torch-reordered-callbacks-swap-plain-sums`).

With a second thread or a pending callback, no pairing is sound, and no early error either. Take a rank that is blocked in a plain call
while its peer is in a callback's. In one right program those two calls belong together. In another, its thread or callback makes the
counterpart a minute later, and the plain call belongs to the peer's next. Until then the two look the same.
