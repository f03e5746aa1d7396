# Estimating the gain

`compare` measured against `fair`, which no cluster runs, with one seed. It thus hid the gain from paths, and showed noise as a saving.

## TCP with several connections

The simulator's TCP had one connection, which flatters the product on an ECMP fabric. Letting that connection use N of the transport's
paths was rejected, since the transport moves load between paths and TCP cannot. Each connection is now a simulated host of its own, with the
worker's clock and NIC. It has its own hash and window, and carries an equal stripe of each message.

[The results](earlier-results.md#simulated-tcp) compare it with the kernel's. Three of four cases agree within their spread. With four connections on one link, the
kernel's TCP is slower, so the estimate understates the gain there. The simulator needs more connections for a like effect: 1.20 with 2, 1.25 with 4, 1.26 with 8
and 1.33 with 16. The cause was not found. One guess is the kernel baseline's stripes of 16 KB. Nothing was tuned to close the gap.

A wrong guess was that more connections help TCP. On one link they hurt, in both. One CUBIC connection there also beats `fair`, at 1.11 against about 1.4. So the first step of
the split can be negative, and it is called "paths and congestion control", and not "paths".

## The spread

The range of the differences grows with the seeds, so more seeds would have meant less confidence. The margin is Student's 95% interval of the paired differences
instead. Five seeds make 16 simulations where there were 3. For rack-scale that is 285 s of CPU, and `--seeds 1` makes 4.
