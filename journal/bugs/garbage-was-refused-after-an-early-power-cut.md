# Two power cuts that release 0.2 resumed from were refused

## Found by

The tester of the operator's tools.

## How it showed

`recv` failed with `diverged` for good if garbage filled a new output before its first sync
(`transfer/power-cut-before-the-first-commit-cannot-resume`), or if zeros followed a repair that an earlier release had
begun (`transfer/upgrade-after-a-power-cut-in-a-repair-cannot-resume`).

## Cause

Both come from the rules that [keep a user's file safe](recv-overwrites-the-users-data.md). With no synced prefix, nothing
told the garbage from a file that was copied there. An earlier release's claim does not say what the sender knew, and
was taken for an old state's.

## Fix

Until the first sync the claim announces each write, and a file of exactly that size is the transfer's. An earlier
release's claim that may be old still covers zeros.

## Cost

A few more syncs of the claim at the start of a transfer.

## Test

`transfer/garbage-before-the-first-sync-cannot-resume`, and the second script, which needs a build of 0.2. Both failed
before.

## Tried and failed

Garbage of another size, before the first sync, is still refused. Accepting it would overwrite a user's file
(`transfer/early-kill-lets-recv-overwrite-another-file`).
