# A hub of local ranks took all descriptors

## Found by

A tester of the limits.

## How it showed

After one gather among 256 local ranks, the root's program had one of its 321 free descriptors left.

## Cause

Only the shared memory links that an endpoint made were limited, and neither kind looked at the descriptors that were left.

## Fix

An endpoint accepts 64 links at most, and neither makes nor accepts one within the reserve that source ports leave. The program above keeps 245.

## Cost

The other local peers use UDP, which is slower.

## Test

`LocalStreams.UseUdpBeyondTheLimitOnAcceptedLinks`, `LocalStreams.LeaveTheProgramItsLastDescriptors` and `groups/hub-of-local-ranks-takes-all-descriptors`.
