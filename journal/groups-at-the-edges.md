# Groups at the edges: arithmetic, exits, exceptions and firewalls

Checks from outside found each of these faults. None had shown in the project's own tests, which used small numbers, said
goodbye before exiting, and had no firewall.

## An average that overflowed

An average was a sum that the last fold divided. The float16 average of 10,000 on 8 ranks was right for 4 elements, where the
last fold adds two sums of 40,000 in float32, and infinite round the ring, where 70,000 has to travel.

| what a partial result holds | verdict |
| --- | --- |
| The sum of inputs that were divided first | Small gradients underflow: 2^-24 on 8 ranks gives 0. |
| A float32 sum | The most exact, but it doubles the bytes of half the ring. |
| The sum over the next power of two | **Kept for float32 and float64.** It rounds as the plain sum did, so results keep their bits outside the subnormal range. In 16 bits a sum stops growing: bfloat16 has 256 + 1 = 256. |
| The mean so far | **Kept for 16 bits.** The average of equal values is that value on any number of ranks. |

Both are one formula with three weights, so each fold only has to know how many ranks each operand stands for.

## The same bits

In a small all-reduce each rank does the arithmetic itself, so one that flushed subnormals got another answer. Resetting the
modes once for each network thread would not survive a callback that changes them, so each fold sets and restores them. A NaN's
payload depends on the order that the compiler gave the operands, and its sign on the processor, so arithmetic gives one NaN.

## A rank that exits after succeeding

Its last acknowledgement can be lost. The peer then held its own whole result, saw the death, and failed: 9 groups in 2,100
on loopback.

| option | verdict |
| --- | --- |
| Say goodbye from an exit handler | It misses `_exit`, and see exiting.md. |
| A second round of acknowledgements | Exact, but every collective pays a round trip. **Kept for messages,** whose sender has no other sign that the receiver ever called. |
| Do not wait for a dead peer's acknowledgement | Alone, it lets a broadcast to a rank that died an hour ago succeed. |
| **The same, with signatures both ways on each link** | **Kept for collectives.** The peer's signature proves that it made this call. It adds packets but no hop. |

So a rank that dies in a call, after sending all its part, lets the others succeed with the right result. Their next call fails.

**Wrong guess:** without ICMP, it would do to treat the first rank that times out as dead. In the simulator, 8 ranks under 10% loss
still failed, because the rank that timed out first was seldom the one whose acknowledgement was missing. Now, when silence is about
to fail the group, every rank first stops waiting for all its silent peers' acknowledgements.

## An exception on a lane

It used to abort the process. Catching it and going on would trust a transport that stopped halfway through an update, and a lost
report between lanes would hang the group for good. So all lanes stop, the first tries for 100 ms to tell the other ranks, the
groups are destroyed so that no buffer is in use, and only then does every operation fail. Operations are listed outside the lanes
for this purpose. A test that fails each of the first allocations in turn then found that a timer was marked as set before the
heap had room for it.

## A firewall's reject and a closed port

Both send "port unreachable".

| option | verdict |
| --- | --- |
| An idle TCP connection to each neighbour | Exact, but it needs TCP through the firewall, and ICMP would have to stay beside it. |
| **Check who sent the error** | Kept. It rules out routers and the sender's own host. |
| **Check that the rank sends nothing either** | Kept. A rank behind its own host's rule still dials out. |

A rank also dials its own port, and believes nothing if that is refused too. Rules on both hosts that spare loopback still look like a
death, and have a setting.

Hosts send six errors at once and then one a second, to whichever socket sends next. With 8 lanes a death took up to 10 s to name,
because only the first lane's errors counted, and only after 0.8 s of silence. The lanes now pool them, and the first six count too.
Between namespaces, 8 lanes then named a death in 0.73 and 0.76 s.

## Ranks that can only dial out

Sessions are one-way, so a rank that only receives on a link never sent anything that a firewall or NAT could track. Opening every
link both ways would double the streams of every job for the sake of a few. Instead a receiver that has not opened after 200 ms offers
its sender a spare stream, and drops it afterwards. The sender moves to the address that this came from only if the listed one has never
answered, since a multi-homed rank that is merely late also sends from another address. Behind NAT, that is the address of the handshake
that opened the session. The listening port dials first; if only another port's handshake gets through, the join fails.

## A thousand groups

Wider stream slots removed the limit, and left the heartbeats: five a second on each of 3 streams a group for 2 ranks, and 7 for 4.
Only the streams of news need them. The others now send an eighth as many while idle, and an endpoint with 1,000 streams repeats an
unanswered request after 200 ms instead of 50. The two changes were measured together, once, on a busy machine:

| 1,000 groups | before | after |
| --- | --- | --- |
| 2 ranks, idle, part of a core for each | 8% | 6% |
| 4 ranks, likewise | 19% | 13% |
| making them with 4 ranks on one core | not done in 45 s | 18 s |

The guess was a gain of over two. Going further takes one heartbeat for each session instead of each stream, which was not built.

## Lanes on a slow NIC

Each lane is paced at its part of the NIC, and a stripe had at least 120 KB. So 200 KB broadcasts at a stated 1 Gbit/s ran at 0.92,
0.25 and 0.12 Gbit/s on 1, 4 and 8 lanes. Giving each lane the whole rate would let lanes buy a share. The least stripe was really a
time, that of waking a thread, so it now shrinks with the lane's rate, and the ranks agree on it when they join. The rates are
now 0.85, 0.98 and 0.96. Operations of up to 32 KiB still use one lane.
