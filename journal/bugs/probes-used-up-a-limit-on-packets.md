# Probes use up a limit on packets

## Found by

The tester of the changes to the law.

## How it showed

Behind a limit of 200 packets a second, a burst took 11 times its share or never ended.

## Cause

A flow probes until it is answered, so a probe takes nearly every token, and the data behind it is lost. Those losses draw probes of other paths and of the MTU.

## Fix

None yet.

## Cost

None.

## Test

`LimitOnPackets.IsNotUsedUpByProbes`, and `sharing/probes-use-up-a-limit-on-packets`. Both are expected to fail.

## Tried and failed

Tail probes carried data, and no other probes started, for a second after a path seemed to count packets. That cures the crawl: on real sockets the median burst
took 0.98 times its share at 200 packets a second, and 1.04 at 1,000. It sends up to eleven full packets for each one that passes. It was undone, because no rule told such a path from others.

| The path seems to count packets if, in four round trips with little data arriving, | What went wrong |
| --- | --- |
| It loses some control packet. | A burst beside CUBIC behind a limit on bytes took 1.53 times its share. |
| It loses two probes in a row. | The rule applied too seldom, and bursts took up to 6.5 s for 2. |
| It loses most control packets. | Lost probes of the MTU counted, so a stream behind a black hole failed late. |
| It loses most packets of up to 96 bytes. | One burst took 3.2 s for 2. In at least 3 of 750 seeds of `CrippledPath`, recovery took over 3 s. |

Probes that always carry data, as TCP's do, would need no such rule. That was not tried.
