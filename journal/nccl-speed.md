# Making the NCCL plugin fast

The plugin carried less than one TCP thread, and each slice crossed the network three times before the GPU saw it. On a link of 5 ms
that was 17 ms a slice. Rates below are in Gbit/s each way. Those on four cores or fewer come from a busy Zen 5 machine, whose speed
changed twofold between runs, so variants ran by turns and only neighbours compare.

## The benchmark came first

It reused 8 MB of buffers, which stayed in the cache, and checked 64 bytes of each slice. Now every slice has its own memory and every
byte is checked. Two of its own faults would have flattered the plugin or misled us:

- The machine's default was BBR, under which one TCP thread made 7 to 10 where CUBIC made 15.
- It yielded after every round. NCCL does so only after an idle round, and after every eighth.

## Receiving in place

[The manual](../docs/internals/nccl.md#receiving-in-place) has the four rules. The sender cuts fragments at whole lines, which costs 1 to 2% more
packets. Having the receiver hold back each packet's partial lines would avoid that, but needs state for every gap, and was not built.

| Decrypting 8,832 bytes into cold memory | ps a byte | Verdict |
| --- | --- | --- |
| Straight into place | 132 | It shows forged bytes. |
| To the stack, and then in ordered stores of 16 bytes | 216 | |
| **The same, with the place prefetched before the cipher** | **171** | Chosen. |
| With `memcpy` in place of those stores | 147 | It promises no order. |
| Non-temporal AVX-512 stores, in two passes | 142 | Nothing promises that such a store shows whole. With 1,408 bytes it took 283 against 197. |

A message may begin to arrive before its buffer is posted. What lanes had reserved by then stays in the old memory, since it may prove
forged. The simulated test fails without that rule, and also if packets are decrypted into place. The Arm code was compiled and read,
but not run.

Dropping the staging buffers also took a receiver of 1,024 connections from 257 MiB of growth to 1.

## One crossing

The receiver leaves a last word, as groups do, and a slice shows after 5.5 to 6.3 ms on that link. The sender uses words only after it
has aborted the stream, which could otherwise still read the buffer. Its receipts then wait for the next check, 50 ms at most.

A host with several NICs leaves no words, since their connection could die with one NIC while the job goes on. A lone slice still crosses
three times there. Writing each word on two NICs would mend that.

## The proxy and the endpoint's thread

With slices of 128 KB the plugin made 3, on any number of cores. The first guess for a like collapse on one core was the copy, which led
the profile. The cause was that each `isend` and `irecv` waited for the endpoint's lock. The proxy then found requests done without
polling, so the endpoint's own thread kept serving, and held the lock. Buffers were posted late, and over half of the slices were copied.

| Change, on four cores | 128 KB | 4 KB | 32 channels of 16 KB |
| --- | --- | --- | --- |
| Before | 2.9 | 0.6 | 1.0 |
| Bulk requests are posted to the next pass | 11 | | |
| So are small ones behind others, and a pass waits until the proxy has no step to take | 17 | 1.9 | 1.4 |
| All are, and the proxy makes a pass at least every 100 µs | | | 2.4 |
| One TCP thread | 13 | 2.1 | 6.0 |

The last change costs a lone exchange about 2 µs. What remains for small slices is an acknowledgement for nearly each.

## Shards

Dealing connections by turns among four shards splits the flow to a peer. Under the earlier control law, four jobs on 1 Gbit/s then took
352 to 402 ms an iteration, against 320 to 327 unsplit and 319 alone. The first guess was the added threads, and they did matter: with
eight ranks on three or four cores, runs took up to 447 ms. So the proxy serves every shard until it carries 2.5 Gbit/s. That did not
end the loss, but one shard for each direction did (328 to 336 ms). Under the price law, one, two and four shards all gave 320 to 322 ms.

Two remain the default because they are faster. On a Zen 3 machine with nothing else to do:

| | Two shards | Four |
| --- | --- | --- |
| Nine cores | 30, 43, 44 | 32 to 37 |
| Six cores at an MTU of 1,500 | 30, 30, 31 | 19, 19, 19 |

Four shards of one lane leave two of six cores idle. On four cores, one, two and four shards were alike. With two cores for each rank,
two shards gained 2 to 8% and cost a small exchange 5 µs, so they start at six.

Each shard has its own failure detector, so that none calls another. That takes one more TCP connection for each peer.

## On a GPU

Two ranks shared one H200 over loopback, with NCCL 2.28.9. Every check of `bench/nccl/on_gpu.py` passed, before and after receiving in
place. These times, in ms, predate the changes to the proxy and the shards, and each is one run.

| | Staged | In place | NCCL's sockets |
| --- | --- | --- | --- |
| All-reduce of 1 GB | 841 | 542 | 542 |
| The same on 8 channels | | 300 | 495 |
| The same on 32 channels | | 227, 195 | 531, 453 |
| 100 MB on 32 channels | | 43, 34 | 48, 47 |
| 1 MB on 32 channels | | 6.05 | 5.2 |
| A step of DDP | 114 | 79 | 75 |

The exact tie suggests that the GPU's time slices were the limit with two channels. Even 4 KB took 4.8 ms on every transport.

With the changes to the proxy and four shards, but before the price law, every check passed again, on 2 and on 32 channels. In three alternating runs on 32
channels, 1 GB took 182 to 184 ms against 477 to 499, 100 MB took 21 to 25 against 47 to 49, and 1 MB took 5.3 to 5.4 against 5.2 to 5.3. The step of DDP stayed at 80.

## Left to do

- On six cores, 4 of 15 runs with large slices made about half of the usual rate. The cause is not known. The first suspect is
  `LanePlacement`, which keeps lanes off the cores of their own shard only. None of 12 runs on four cores of Zen 5 showed it.
- A message's end cuts its batch short, so 128 KB take three system calls in place of two. Padding ahead of the next packet would avoid it.
