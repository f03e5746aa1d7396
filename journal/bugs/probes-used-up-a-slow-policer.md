# Probes used up a slow policer

## Found by

The tester of the changes to the law, with a limit on packets: `sharing/probes-use-up-a-limit-on-packets`. A limit on bytes showed the same.

## How it showed

Behind a policer of 2 Mbit/s or less on a short path, a flow sent thousands of probes a second and almost no data arrived. In the testbed a burst never ended.

## Cause

Each lost packet drew a tail probe, which was small enough to pass and took what the bucket had gained. Its Ack ended the backoff and opened the window for the next loss. With no data received, no limit was ever measured.

## Fix

Tail probes also back off over a run of lost data, until some arrives.

## Cost

On a path that has lost all data for a while, a loss is found up to 50 ms later. The fall-back to a smaller MTU takes 1.5 to 2 times as long.

## Test

`SlowPolicer.IsNotUsedUpByProbes`, which failed before.

## Tried and failed

At first the run of losses went on through a cut, which slowed the search for a smaller MTU after it (`sharing/cut-slows-the-search-for-a-smaller-mtu`). The tester of the change found that.

A policer that counts packets is **still open**: at up to 1,000 a second, a burst takes several times its bound or never ends. With this fix, probes of the MTU and of other paths take the tokens instead.
Spacing tail probes by the measured limit helped only at 3,000 packets a second. All probes would have to be paced as data is.
Behind a limit on bytes of under 3 Mbit/s, bursts now end, but in the testbed take up to six times as long as they should, since the empty bucket also passes for a small MTU.
