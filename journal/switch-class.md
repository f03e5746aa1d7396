# A switch class for the data

In a queue that it shares with TCP, a flow cannot tell TCP from two neighbours of its own kind, so the guard guesses, and some bursts are late. A switch can separate them.

`dscp` marks the data, and `own_class` turns the guard off. They are two settings because a mark proves nothing: NCCL's `trafficClass` may give one that TCP shares, and a job without its guard then starves.
`own_class` without a mark is refused, since TCP is unmarked too. Acks keep their own mark.

With tbf, the kernel fabric plays the classes with htb. An earlier trial gave our class a quantum below TCP's batch, and every burst beside BBR was late. So the lightest class's quantum is the largest batch.

These first runs, of 4 s at 10 Gbit/s with weights of 1 and 3, still had the law of release 0.3. Current figures are in docs/results.md.

| Two jobs beside | One queue: slowdown, bursts over the bound | TCP's slowdown | With the class | TCP's slowdown |
| --- | --- | --- | --- | --- |
| CUBIC | 1.38, 3 of 18 | 1.60 | 1.10, 0 of 27 | 1.88 |
| BBR | 1.28, 0 of 24 | 1.71 | 1.10, 0 of 27 | 2.09 |

TCP loses what the jobs gain, since they now iterate more often.
