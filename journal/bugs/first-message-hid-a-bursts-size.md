# Equal jobs on a long round trip missed their turns

## Found by

`Sharing.EqualJobsKeepTheirTurnsOnALongRoundTrip`, after a change of the wire had drawn its seeds anew.

## How it showed

On 12 of 65 seeds, two equal jobs on a round trip of 6 ms were over 5% slower than alone. Some lost 8% of their packets.

## Cause

A flow that has met a queue halves its next first window, unless it has only a window or two to send. It judged that by its backlog when it resumed, which was only the burst's first message.
So each follower overflowed the buffer. That cut the leader's weight, and passed for a sign of TCP.

## Fix

On a long path, the flow also goes by what is left of its burst. None of those seeds is now slow. Short paths make the same mistake, but a change there was not tried.

## Cost

A burst that follows a contended one sends half as much in its first round trip, as was intended.

## Test

The same test, which now plays 20 seeds and not 5.
