# A replacement of another release ended the job

## Found by

A tester of the core.

## How it showed

A killed rank's port was taken at once by a process of release 0.5. The survivors failed with `incompatible`, which the manual's loop does not catch, and so did not shrink.

## Cause

The refusal of a wire version failed the stream, and only `peer_restarted` counted as a replacement.

## Fix

A rank that has been met spoke this version. So such a refusal from its address counts as a replacement too.

## Test

`Replacements.OfAnotherReleaseCountAsDeaths`.
