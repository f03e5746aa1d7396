# Many paths for each flow

A real spine is many links, and a hash of the ports puts each flow on one. An overloaded link has no turns to take. With one
port for each flow, larchmont-ecmp ran at 2.56 against fair sharing's 2.59, and one dead spine stalled every ring.

Figures are slowdowns in the simulator unless stated. Differences under 0.005 mean little.

## Which design

Two prototypes came first, one in the simulator and one on real sockets. Both used the old control law.

| design | rack-ecmp | larchmont, 10 racks | busy-pod | crowded-pod |
| --- | --- | --- | --- | --- |
| one fat link, for comparison | 1.028 | 1.026 | 1.075 | 1.245 |
| one hashed path | 1.567 | 2.115 | 1.348 | 1.929 |
| one path, redrawn when its queue stays long | 1.300 | 1.348 | 1.275 | 1.559 |
| one path, moved when probes find a shorter queue | 1.196 | 1.202 | 1.223 | 1.475 |
| random spraying over 1,024 ports | 1.081 | 1.087 | 1.103 | 1.317 |
| 32 sub-flows whose weights follow their delays | 1.047 | 1.050 | 1.093 | 1.289 |
| **recycling 32 ports** | 1.051 | 1.050 | 1.094 | 1.288 |

Sub-flows are as fast as recycling, but cost more, and collapse onto a few ports unless their weights move slowly. Spraying needs
hundreds of ports, and ran at 1.92 with a spine dead, against 1.04. These also lost, on the rings:

| idea | slowdown | likely reason |
| --- | --- | --- |
| Always the port with the least delay | 1.25 | Flows chase the same path. |
| The newest recycled port first | 1.20 | The flow shrinks to one path. |
| A fixed rota, with slow members replaced | 1.11 | A slow path is used as often as a quick one. |
| 4, 8, 16 or 64 ports | 1.129, 1.073, 1.051, 1.051 | 16 would do, but with a spine dead they gave 1.07 against 1.04 for 32. |
| One timing in each Ack | 1.25 | A lost timing loses a port, and looks like a dead path. |
| Learning which ports share a path | 1.04 | It gained 0.01, and made 87 bursts late on the mesh. An oracle gains 0.02 at most. |

`fair` gains nearly as much from the paths as `taketurns` does, but settles four or five times as slowly.

On bare sockets, every way to vary the hash ran at 36 to 39 Gbit/s, so speed did not decide.

| option | drawback |
| --- | --- |
| **32 bound source ports** | It takes 32 sockets an endpoint, and asks nothing of the peer's network. |
| 32 connected sockets | It takes 32 for each peer. |
| 32 destination ports | Firewalls and relays must pass them all. |
| One socket, bound again for each batch | It hears no replies. |
| The IPv6 flow label | Linux's port hash ignores it. |

Across Linux's own ECMP, the prototype ran rack-ecmp at 1.05, against 1.58 to 1.95 on one path and 1.76 to 2.04 for CUBIC and BBR.
It also showed that ports can be deaf. Behind a firewall that passed replies to one port, trusting every port gave 0.28 to 0.96
Gbit/s, and testing each first kept 0.94. With two of four spines dead, one port connected 4 times in 20, and many always did.

## Paths of unlike length

Neither prototype had tried these. All ports share one delay floor, so a longer path reads as a standing queue. The cases below add
delay to one spine, and each is one seed. They were measured while the law was still changing, so compare only along a row.

| case | one port | prototype | longer paths left out | **detours measured** |
| --- | --- | --- | --- | --- |
| A lone pair, one of two spines 5 ms longer | 1.036 | 1.238 | 1.036 | 1.036 |
| Nine rings, one of four spines 5 ms longer | 1.137 | 1.172 | 1.041 | 1.044 |
| Eight rings that need both of two spines, one 5 ms longer | 1.457 | 1.793 | 1.999 | 1.178 |
| The same, 0.6 ms longer | 1.248 | 1.185 | 1.206 | 1.206 |
| Nine rings, one of four spines at a quarter of its rate | 1.597 | 1.075 | 1.037 | 1.036 |

Leaving out a path whose least delay is long ([patch](alternatives/leave-longer-paths-out.patch)) mends the lone flow. But all
flows then crowd onto the short spine, which is worse than a hash. So a flow measures the detour, takes it out of the price, and
keeps the bytes on it outside the window, which is sized for the short round trip. Recycling does the rest: ports drift to the long
path only when the short one has a queue.

A floor for each port was rejected on paper. A port that is first used under a standing queue would take the queue for its length,
so 32 ports would buy a larger share of one link. A detour therefore needs three scouts in a row that are level with each other and
slow beside the flow's other ports, and it falls with the first quicker batch.

One batch that is four times too slow sets its port aside at once. By itself that took the third row from 1.236 to 1.178. When a
spine grew longer in the midst of a lone flow's run, it took the worst burst from 1.90 to 1.62 times its equal-share time.

**What is still worse than one port:** 24 pairs that ask for 2.9 times the capacity of two spines, one of them 5 ms longer. Three
seeds gave 3.19 to 3.39 against 2.98 to 3.22, and the worst burst took 4.0 times its equal-share time against 2.0. Without the guard
against CUBIC no burst passed 1.48. The likely cause is that an unmeasured 5 ms reads to the guard as a nearly full buffer. A looser
test of levelness (30% for 10%), and counting scouts that are not in a row, changed nothing.

## Lossy and dead paths

The prototype tested all ports in one slow rota. Testing a silent port at once brings back those whose timing was only lost in
another port's Ack. But it also brought back the ports on a link that lost a fifth of its packets, and that outage went from 1.036
to 1.093. Each scout now doubles a port's wait, and 16 delivered batches forgive one scout, which gave 1.049.

A port whose way back is dead looks healthy, because its batches are timed in other ports' replies. It swallows every Ack that is
sent to it. So a port needs a reply of its own in every 16 timings.

A Scout has a reply to itself. In the prototype it drew the whole pending Ack to a port that might be deaf.

Spacing scouts three batches apart seemed to cost 0.004 on rack-ecmp. The cause was a slip: the search for a port to test stopped
early, and left the flow with only the ports before that one. A test of the statistics showed it.

A report blamed scouts for a first burst that took 4.6 times its equal-share time at a coarse scale. One port was as bad. The worker
was the hub of a barrier of 192, and its 30 Mbit/s NIC was full of handshakes and of padded probes that only bulk flows need.
Without those probes the burst takes 2.1 times, and what remains is probably the 256-byte Hellos.

With the law of that day, `drop_chance` 0, 0.27 and 1 gave 1.087, 1.053 and 1.111 on rack-ecmp.

## Ports

All flows share the sockets, so a port that is dead toward one peer is fine toward most. Replacing it for each complaint would churn
them all. A port is replaced only if no flow hears on it, and once a second at most. A flow that finds one silent uses the next
index meanwhile. Ports held by lease would be more exact, but need a rule for a full pool, and a port that is taken from a flow
costs it only one scout.

## What the fault search found

Paths that die, flap, lengthen and narrow, one of which may outlast the storm, broke 14 of the first 6,000 seeds.

- Urgent data was sent again after the least round trip and a queue budget. Once a route had grown by more, each packet was given
  up before its Ack could come, and the stream failed as if nothing had arrived. One path has this fault too.
- The law ignored samples while only an empty message waited, so a pause of its guard never ended.
- Scouts in a silence waited for two reply times, and one pause of the peer had stretched those to many seconds.

Hellos every 50 ms could also fall in step with a window that was sent again every 50 ms, and meet the same full queue for ever.
The waits now vary, and a silent peer gets no bulk data.

## Ports behind a fair queue

One rate over all ports buys no share of one queue. But `fq_codel`, `fq` and CAKE give each pair of ports a queue, so 32 ports took 32 shares.
On real sockets at 200 Mbit/s, CUBIC's bursts took 4.6 times their equal-share time. The flow cannot see this while it sprays: each of its
packets joins an empty queue, and those are served in order, which looks just like one FIFO.

| Idea | Why not, on paper |
| --- | --- |
| One port at a time, for several round trips each | That is the redrawn path above, at 1.30. |
| Double the ports while the rate grows by 60% | A cap of 0.7 links for each port would leave the link 30% idle. |
| Spread as soon as a probe meets a queue | A host's stall delays probes too. |
| Stay on one port, and widen on evidence only | A cap for each port gives the same evidence as a fair queue, which is none. |

What was built has two parts. **Proof of several paths** is a probe that was overtaken twice, or a port that stays dead while others answer.
No single queue reorders, and a fair one serves an idle port first. After that the flow sprays for good, as before. **Without proof,** it halves its
ports for as long as 70% of the rate stays, and then takes 1.25 times as many as that rate needs, by the best rate of one port. It tries again every 64 spans.

| Real sockets, 200 Mbit/s | Release 0.5 | Now |
| --- | --- | --- |
| CUBIC's bursts behind a fair queue, over their equal-share time | 4.63 | 1.54 |
| A lone job's bursts under a shaper of 25 Mbit/s for each port, over the link's time | 1.04 | 1.03 |
| The same under a policer | 1.03 | 1.01 |

Seven simulated rows, three of them hashed, moved by at most 0.004. TCP gets a third and not half, since a flow needs a second port to find a cap.
A fair queue on a route that also has several paths is still crowded. NICs that hash ports to cores may reorder enough to count as several paths, which was not tried.

Two slips showed in tests. Taking two ports by turns sent every Ack to the same one, so the other counted as untried, and the flow wandered over 13 ports.
And a flow that had narrowed during an outage never used the repaired spine, which is why a dead port counts as proof.

## Paths under a paced law

The first build of the paced law took `rack-ecmp` from 1.066 to 1.127, and hashing got the blame. Twenty variants of the choice of port were tried, on rings of four and on 32 rings over eight spines.

| Two seeds | Rings of four | Eight spines |
| --- | --- | --- |
| Release 0.5 | 1.054 | 1.055 |
| **A port sheds 1.7 times its excess queue over the round trip** | 1.078 | 1.052 |
| The same with 0.7, or 4 | 1.086, 1.112 | 1.062, 1.097 |
| The fixed chance of release 0.5 | 1.090 | 1.061 |
| A second token for a quick port | 1.095 | 1.060 |
| 2, 8 or 64 waiting tokens, for 16 | 1.083, 1.075, 1.108 | 1.082, 1.054, 1.078 |
| A weight for each port and a fixed rota, at best ([patch](alternatives/weighted-ports.patch)) | 1.142 | 1.172 |
| One fat link | 1.066 | 1.036 |

That last row should have come first. With one fat link, the whole of `rack-ecmp` still ran at 1.125. The cause was the jobs' reports of their progress, which put 6% more
load on the hub's rack. Without them it ran at 1.035 on one link and 1.068 on three. So hashing costs 0.02 to 0.03 under either law, and nothing here got that back.

One change did matter. A batch that comes back from a slow or long path, after many later ones, told the law of a queue that was long past, and the rate fell to 4%.
Such a sample now stays out of the price. With two spines that differ by 5 ms, a burst went from 93-118 ms to 53-67, where the short spine alone takes 88.
[Leaving overtaken bytes out of the window](alternatives/overtaken-bytes-leave-the-window.patch) cured most of the same cases by itself, and added nothing to this.
