# A paused rank behind a firewall is lost in a gap

## Found by

The tester of the ranks' changes.

## How it showed

68 of 70 ranks were killed. One that was left sat behind a stateful firewall with no TCP, and was paused for 4 s. The other called it dead,
though `silence` was 12 s (`ranks/paused-rank-behind-a-firewall-is-lost-in-a-gap`).

## Cause

The other rank counts its silence from a notice that nobody is left to carry. The paused rank dials out only once its own neighbours
have been silent for `silence`, and its pause does not count toward that.

## Fix

None. It is **still open**.

## Cost

None.

## Test

The script, which is expected to fail.

## Tried and failed

Nothing yet. A rank whose neighbours are all silent could dial beyond them before the silence.
