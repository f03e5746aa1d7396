# Blocked data showed late on a long path

## Found by

A tester of the fixes, as a lead.

## How it showed

A path with a round trip of 100 ms dropped all packets of 500 bytes or more. A stream whose timeout was 10 s failed after up to 14 s. The delay was about 40 round trips.

## Cause

Any arrival ended a stream's run of losses if no lost data was waiting to be sent again. On a long path that is nearly always so, since the data is in flight.
The flow takes some 40 round trips to fall back to its smallest MTU, and cuts the data anew at each step. A short piece then arrived, and the timeout began again.

## Fix

A short arrival ends the run only if all of the last loss has arrived too.

## Cost

A few comparisons for each acknowledged run of packets.

## Test

`BlockedData.FailsOnTimeOnALongPath`. `BlockedData.FlowsAgainOnceALongPath*` checks that a path which does work at a smaller MTU is not failed, and passed before too.

## Tried and failed

Counting all bytes that had arrived since the last loss left one case of 144 late. Two short pieces of other packets added up to it.
