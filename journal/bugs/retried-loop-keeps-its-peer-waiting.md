# A loop that kept failing kept its peer from timing out

## Found by

The tester of the fixes to file transfers.

## How it showed

`transfer/retried-send-of-a-changed-file-keeps-recv-waiting`: a `recv` with a timeout of 3 s still waited after 16 s.

## Cause

Each answer for a finished transfer restarted the timeout. The answering end never learned that the asker's file differed.

## Fix

An end that fails without having heard its own peer says so for 150 ms. From then on, only the first answer for each transfer restarts the
waiting end's timeout. That also covers a loop which passes some files before it fails.

## Cost

A loop that is mended after such a failure must get past the files that it had asked for within one timeout.

## Test

That script, and `test_a_loop_that_keeps_failing_lets_the_waiting_end_time_out`.

## Tried and failed

Nothing. Never counting a repeated answer was not taken, since a healthy loop that is killed twice would outlast its peer.
