# Sending batches in place

## The problem

The first whole version carried one sealed stream at 10 to 14 Gbit/s on loopback, against a target of 20. Plain TCP did
24 to 35 in the same runs. The sender's processor was saturated. A third of its time went to `post_alloc_hook`, which
is the kernel zeroing fresh pages for the socket buffer (`CONFIG_INIT_ON_ALLOC_DEFAULT_ON`), and an eighth to waking
the receiver.

Results fell into two clusters, which made single runs useless. The machine is a virtual one on a processor with
several last-level caches, and the host decides whether two virtual processors share one. Bouncing a cache line between
the two threads before and after each run sorted the runs into "near" and "far", and only then did the options separate.

## Options

[alternatives/send_paths.cpp](alternatives/send_paths.cpp) seals, sends, receives and opens 1,472-byte datagrams in
batches of 44, with no protocol. Medians of 4 near and 18 far runs, on a busy machine:

| way | near, Gbit/s | far, Gbit/s | far: seal + send, s/GB |
| --- | --- | --- | --- |
| `sendmsg`, receiver sleeps | 15.5 | 9.3 | 0.15 + 0.71 |
| `sendmsg`, receiver spins | 17.8 | 10.0 | 0.17 + 0.62 |
| `sendmsg`, receiver reads 1 MB at a time | 21.1 | 12.5 | 0.15 + 0.49 |
| the same batches over TCP | 17.8 | 9.2 | 0.15 + 0.72 |
| `sendfile` from a memfd | 24.6 | 15.8 | 0.30 + 0.19 |
| `vmsplice` and `splice`, 2 MB of buffers | 25.0 | 18.1 | 0.29 + 0.16 |
| the same, 16 MB | 21.0 | 19.9 | 0.24 + 0.16 |
| the same, 2 MB, filled by non-temporal stores | 20.4 | 18.5 | 0.27 + 0.16 |

So the cost is not the copy. The allocator hands the sender the very pages that the receiver has just read, and writing
to lines that a far cache holds runs at about 2 GB/s. Splicing lets us choose the memory. In a second experiment
([alternatives/cipher_prefetch.cpp](alternatives/cipher_prefetch.cpp), only two or three far runs each), sealing took
0.48 s/GB with 512 KB of buffers, 0.34 with 4 MB and 0.14 with 32 MB, the size of the cache.

## The choice

`vmsplice` from a pool of up to 32 MB, used in rotation. One stream went from about 13 to about 26 Gbit/s.

- The kernel never says when it has finished with spliced pages. The protocol does: a buffer returns to the pool when
  its packets are received or lost. If a packet that was given up still lies in a queue, it is overwritten with other
  ciphertext, and fails to open or is a duplicate. Only ciphertext is ever written there, and the pool is its own
  mapping, so no freed memory can leak onto the wire.
- The pool grows by 2 MB for each 100 large batches within 10 ms, so slow endpoints never have one.
- Any failure falls back to `sendmsg` for 100 ms.

On a Zen 3 machine it gains little. There intel-ipsec-mb 1.3 has no wide AES routine, and sealing and opening take 0.3
to 0.5 s/GB each. The experiment gave 13 to 16 Gbit/s in place and 9 to 18 by copying, and the product 10 to 16 both
before and after. [A second cipher](second-cipher.md) did more there.

## Wrong guesses

- That waking the receiver was the main cost. Spinning gained 7 to 15%, for a whole processor.
- That prefetching would speed the cipher on cold memory. Alone it gave 51 to 59 Gbit/s; in the whole path, nothing
  that rose above the noise, at any distance or packet size. It was left out.
- That two threads scaled badly at an MTU of 1,500 (27 Gbit/s, against 50 at 65,535) because of the kernel. Debian's
  intel-ipsec-mb 1.3 stores to a global error variable on every call, which its disassembly shows. So all the threads of
  one process fight over one cache line for every packet. The benchmark now puts the two ends in separate processes, as
  they are in use. Several endpoints in one process still pay.

## Not built

Several threads for one stream. The sender spends about half its time in the cipher and the receiver a little more, so
helper threads at both ends might reach 35 to 40 Gbit/s, and would put locks into the core. Endpoints share nothing, so
splitting a burst over several of them passes that with no new code.

## Removed

Splicing was later timed again, with OCB as the cipher, and showed no gain. On a busy Zen 5, copying gave 1.05 times the rate
of splicing for a stream and 1.08 for the NCCL plugin, in paired runs. On a quiet Zen 3 the two ran by turns, three times on each of two pairs of cores.
Each figure is the median of five bursts of 1 GB on one lane, in Gbit/s.

| MTU | splicing | copying |
| --- | --- | --- |
| 1,500 | 18.8, 18.1, 17.4, 17.6, 18.4, 17.5 | 18.1, 17.3, 18.4, 16.9, 18.5, 17.3 |
| 9,000 | 21.7, 20.7, 19.5, 13.8, 20.6, 19.0 | 22.3, 20.6, 15.8, 21.9, 18.7, 21.1 |

The likely reason is that the cipher writes to a cold pool what the kernel would have copied to cold pages, and a batch takes three system
calls in place of one. So the pipe, the pool of 32 MB and the loans of its buffers are gone. Zero-copy sending from a small registered pool
may pay on a real NIC, which loopback cannot show. [A later run](cost-of-a-byte.md#together) on Zen 3 was less favourable to copying.
