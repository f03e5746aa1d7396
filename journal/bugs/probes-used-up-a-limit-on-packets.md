# Probes use up a limit on packets

## Found by

The tester of the changes to the law.

## How it showed

Behind a limit of 200 packets a second, a burst took 11 times its share or never ended.

## Cause

A flow probes until it is answered, so a probe takes nearly every token, and the data behind it is lost. Those losses draw probes of other paths and of the MTU.

## Fix

A trace showed two more causes. A flow that the limit paced probed the queue 9,000 times a second. And with no limit yet, each Ack of a probe of the MTU opened a whole window, which was lost.

1. Under a policer's limit, probes wait for the time of four packets. Below 48 Mbit/s, the flow also probes no other ports unless its own is lossy.
2. While all data is lost with no queue, it waits twice as long as that has lasted, up to 50 ms. That begins after 3 rounds under a limit, and after 16 without.

The first alone ends the crawl, but first bursts take up to 4.3 s for 2. With both, none takes 3 s from 200 packets a second on. At 100, some still do.
On real sockets the median burst took 1.1 to 1.3 times its share. Behind 1 Mbit/s, a file took 13 s for 55, and went out 4.1 times for 17.

## Cost

Behind a policer, the loss of a burst's last packets is found up to four packets' time later.

## Test

`LimitOnPackets.IsNotUsedUpByProbes`, and `sharing/probes-use-up-a-limit-on-packets`. Both failed before.

## Tried and failed

Tail probes carried data, and no other probes started, for a second after a path seemed to count packets. That cures the crawl: on real sockets the median burst
took 0.98 times its share at 200 packets a second, and 1.04 at 1,000. It sends up to eleven full packets for each one that passes. It was undone, because no rule told such a path from others.

| The path seems to count packets if, in four round trips with little data arriving, | What went wrong |
| --- | --- |
| It loses some control packet. | A burst beside CUBIC behind a limit on bytes took 1.53 times its share. |
| It loses two probes in a row. | The rule applied too seldom, and bursts took up to 6.5 s for 2. |
| It loses most control packets. | Lost probes of the MTU counted, so a stream behind a black hole failed late. |
| It loses most packets of up to 96 bytes. | One burst took 3.2 s for 2. In at least 3 of 750 seeds of `CrippledPath`, recovery took over 3 s. |

Data that waited from the second round made 173 bursts late for 66 in the scorecard's `policer`. From the fifth round and with no queue, it starved one flow of an incast in 5 of 20 seeds.
Asking for lost probes too did not help, since an incast loses those as well. With no probes of other ports under any limit, dead ports were not replaced.

Probes that always carry data, as TCP's do, would need no such rule. That was not tried.
