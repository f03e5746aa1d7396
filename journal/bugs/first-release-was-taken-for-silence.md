# A peer of the first release was taken for a silent one

## Found by

The tester of the operator's tools.

## How it showed

`send` met a `recv` of release 0.1, waited for its whole timeout, and failed with `peer_silent`.

## Cause

Wire version 1 ignores other Hellos. The probe for it had been removed.

## Fix

Every twelfth unanswered Hello is also sent as version 1. It is marked, so a responder of this release does not log it as an old peer.

## Cost

A packet of 70 bytes for every twelve attempts.

## Test

`OtherVersion.IsNamedInTheSendersError`, and `transfer/sender-takes-release-0.1-for-silence`.

## Tried and failed

Nothing.
