# After an upgrade, a finished `send` succeeded toward any silent address

## Found by

The tester of the operator's tools.

## How it showed

A file was delivered under 0.2. With that state folder, the new `send` printed the whole file as `acked` and exited 0
toward each of two hosts that were down and never had it (`transfer/upgraded-send-succeeds-toward-any-address`). Release
0.2 fails there.

## Cause

`send` took the stream's acknowledged end for the dialled receiver's. State format 1 names no receiver, so the stream
shows that end to all.

## Fix

The stream's end counts only if its state names this receiver. Otherwise only the list of receivers does, which 0.2 kept
too.

## Cost

As under 0.2, a `send` that finished under 0.1 must hear its receiver once.

## Test

`Closing.test_earlier_releases_finished_state_counts_only_for_a_listed_receiver`, which failed before.

## Tried and failed

Nothing.
