# A repeated request was handled twice under lanes

## Found by

The tester of the runtime, as a lead.

## How it showed

While lanes held earlier packets, a copy of a request was accepted again. No wrong answer is known to have followed.

## Cause

A request is handled at once, but entered the replay window only when the packets before it had been opened.

## Fix

The session remembers the requests that wait for their acknowledgement.

## Cost

None.

## Test

`UnderLanes.ARepeatedRequestIsRejected`. `UnderLanes.DamagedPacketsNeverReachAMessage` covers bad tags under lanes, and
found no fault.

## Tried and failed

Nothing.
