# Small and middling messages

A stream of 1 to 16 KB messages ran at 4 to 6 Gbit/s, where 64 MB messages ran at 25. One message of 64 KB took four to
eight times TCP's time there and back. Three separate things were wrong. Figures are from Zen 4, on loopback.

## A message's end ended its batch

The kernel cuts a batch into datagrams of one size, and only the last may be shorter. So each message cost a system call
and a wake-up.

| option | verdict |
| --- | --- |
| Pad the last datagram | Wastes 7% of the wire at 4 KB, and nearly half at 1.5 KB. |
| Cut each message into equal parts | Serves only messages that are all of one size. |
| Gather several messages into one sealed packet | A copy at each end, and loss recovery would need lists of fragments. |
| **Put several sealed packets into one datagram** | Chosen. 33 bytes and a call of the cipher for each message. |

Only the last was built. It needs no length field, since a header already says how much of the message is left. Loss
recovery goes on counting packets. Two things had to follow: the search for a black hole judges by the datagram's size,
and lost neighbours are joined again, or a short piece from the midst of a message would end each batch of repairs.

An older listener would refuse such datagrams. A new wire version would have cut the two off from each other, so the
Welcome names an edition in a field that it did not use. `send` and `recv` of the two editions were run against each
other, both ways round.

## The background thread fought the caller

That change gave 18 Gbit/s at 16 KB in some runs and 8 in others, and at 1 KB 8.5 or 3.9. The first guess was the clock,
which a blocking call read four times, for 27% of the receiver's time. Reading it once mended nothing in the slow runs.
Counting events did: 64,000 calls of `sendmsg`, and 65,000 context switches. While the caller was not blocked, the
background thread served the socket, and the fair lock passed between them at every call. That made each gap between
calls look long, so nothing was held, and each message went alone.

Now a gap is measured outside the lock, and a caller in a run serves the socket itself every 50 us, while the background
thread sleeps on a timer.

| Gbit/s at an MTU of 1,500 | 100 B | 1 KB | 4 KB | 16 KB | 64 KB |
| --- | --- | --- | --- | --- | --- |
| before | | 5.2 | 4.2 | 5.9 | 13 |
| shared datagrams | 0.8 | 5.1 | 4.1 | 9.2 | 21 |
| one reading of the clock | 1.6 | 3.9 | 5.4 | 8.3 | 25 |
| the caller serves | 1.6 | 10 | 12 | 21 | 22 |

What is left at 1 KB is about 0.4 us a message at each end, spread thinly over locks, queues and the cipher's start.

## A short message paced itself

With no stated rate, an endpoint starts at 2 Gbit/s and learns from what it delivers. 64,000 bytes were just too few to
be measured, and so took 250 us for ever. Larger messages learned slowly, since their rate included the round trip.

Learning from short bursts was the obvious mend, and was dropped unbuilt. A shaper's bucket lets a short burst through at
line rate, and the rate so learned would take minutes to fade. Instead, data that fits one window is not paced at all,
if no rate is stated and the flow is not yielding. The window still bounds the burst.

| round trip in us | 64 KB, MTU 1,500 | 64 KB, 65,535 | 256 KB, 65,535 | 1 MB, 65,535 |
| --- | --- | --- | --- | --- |
| plain TCP | 67, 125 | 60, 66 | 102, 105 | 225 |
| paced | 435 | 254 | 161 to 466 | 450 to 473 |
| unpaced | 197 | 101 | 152 | 443 to 741 |

The simulated training jobs, which state no rate, lost a little less time in all eleven cases. At 1 MB pacing was never
the limit: one thread moves about 30 Gbit/s, and TCP moves 80 when the message stays in the cache.
