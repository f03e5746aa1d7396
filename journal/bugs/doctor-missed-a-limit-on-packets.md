# The doctor missed a limit on packets on a busy host

## Found by

CI, at a load of 165.

## How it showed

The report had no finding about packets.

## Cause

There are two, and the one run does not show which it was. If the sender lost its core for 21 ms during the load of half-size packets, that load was neither repeated nor mentioned.
And the test's load needs a tenth of a core. Beside 25 busy loops for each core, the doctor sent only half of the limit, in 10 of 10 runs, and rightly called the rate unknown.

## Fix

Every load that measures is repeated, up to eight times, if it was interrupted. If the doctor still cannot reach the limit, it says so. The tests with a load raise the doctors' priority, and keep their limits.

## Cost

On a host that keeps losing its core, the load lasts up to 6 s longer each way.

## Test

`test_limit_on_packets_is_seen_although_the_sender_was_held_up` and `Advice.ALimitOnPacketsThat*`.
