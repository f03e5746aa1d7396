# `recv` gave up its claim before the output was safe

## Found by

The tester of the fixes to file transfers.

## How it showed

`transfer/answer-after-a-power-cut-leaves-recv-unable-to-resume` and `disk-error-at-the-end-cannot-resume`: every later run failed with
`diverged`. The first came with the answers for finished transfers.

## Cause

On a sender's answer, `recv` dropped its claim and then compared. At a transfer's end, it dropped the claim and saved its receipt before the
last sync. The damage then counted as the user's data.

## Fix

Both cases now compare, then sync, and only then drop the claim and save the receipt. An answer for an unfinished output gives an error that
says to run both ends again.

## Cost

None.

## Test

Those scripts, and `test_an_answer_leaves_an_unfinished_output_able_to_resume`.

## Tried and failed

Nothing. A sync within the last check was not taken. Linux reports a failed write once to each descriptor, so the syncing thread could have
taken the error.
