# Backing off toward slow hosts

## The question for many machines

On one machine, the slow host is a limit on packets at a router. Do 60 jobs of 50 ranks now join within 10 s on 50 real machines, whose
tunnels and stolen time slow every host at once? Do they go on after a relaunch of 30, a frozen machine and a cut? It takes 3,000 processes
and 150,000 connections, which one machine cannot serve in real time.

## The answer

Yes. The machines had four cores, an MTU of 9,000 and 200 Mbit/s. The median one had 4% to 9% of its time stolen, and the worst 32% to 54%.
The cases are `full-size-short`, `full-size-faults` and `full-size` of `bench/machines`, with no settings.

| Run | All jobs have joined after | Wrong sums | Healthy ranks that failed |
| --- | --- | --- | --- |
| Before, in four runs of the study | Never | | Some, in one run |
| Plain, twice | 2.8 s and 5.5 s | 0 | 0 |
| 30 relaunched, a machine frozen for 3 s and another cut off for 3 s, three times | 2.5, 2.9 and 2.6 s, the relaunched included | 0 | 0 |

All 60 jobs went on calling after each fault. [Where the time goes](time-at-full-size.md) has their speed.

**A second question.** A tester's nine fixes made retries quicker again, and joins, the law and small sends have changed since. Does the answer still hold at full size?

It does. In two more runs of `full-size-faults`, on seeds 11 and 12, all jobs joined in 4.2 s and 3.4 s, and no sum was wrong.
One rank reported a dead neighbour, most likely because the run had ended. All are killed at 96.0 s, its machine was still running ranks at 96.19 s, and the call that failed was due at 96.10 s.
Errors carry no time, so that is not proven.

The slowdowns were 1.94 and 1.88, with 207 of 912 and 156 of 936 calls late. The first three such runs had 1.63 to 1.72. These machines were others, and the worst had 63% of its time stolen.
The two builds did not run by turns, so it is not known whether the later fixes cost speed.

## The rule

Every wait before a retry or a probe gets the flow's patience added. That is the greatest of three:

1. Twice the peer's lag beyond 50 ms. The lag is the shorter of two round trips in a row, or of two waits for an ack. One cut or pause thus teaches
   nothing, and a repair still shows within 250 ms. It fades to zero within eight times its own length.
   Once a reply is overdue, the path's length is taken off.
2. What the endpoint's own absences ask for, as before.
3. The endpoint's budget, once over 32 flows go unanswered. It never exceeds the flow's own silence, so a healthy flow's first retries stay quick.

In a total silence a cut cannot be told from an overload, and the promise of 250 ms sets a floor on the retries. The way out of an overload is therefore its late replies.

## What each step gave

The slow-host search, over 300 seeds, with a host that takes 100 to 200 packets a second. The old code offered it 940 a second for good.

| Step | Packets toward it during the join | Afterwards, a second |
| --- | --- | --- |
| The rule, with one round trip counted in each round trip | 1,750 | 11.8 |
| One counted in each 25 ms, so that a filling queue shows at once | 1,657 | 9.3 |
| An Invitation hurries Hellos once in 100 ms, and a session's Hellos start 50 ms apart | 1,550 | 7.7 |
| Hellos that back off twice as fast (not kept: it slows the search for a port) | 1,507 | 7.7 |
| With that, a late Welcome counts for twice as much (kept) | 1,275 | 7.7 |

On real sockets, one run each on shared cores, and three by turns on quiet ones where there is a range:

| Case | Before | The study's patch | Now |
| --- | --- | --- | --- |
| Eight jobs of 16, behind 1,000 packets a second | One in 30 s | 7 to 11 s | 11 s |
| Packets a second, 20 s after a cut of 2 s | 14,000 | 170 to 800 | 185 |
| Six jobs of 50, with three hosts limited both ways | None in 40 s | 60 to 70 s | 18 to 24 s, against an aim of 15 |
| 1,024 ranks on eight cores | 22 to 36 s | | 13 to 19 s |
| Packets a second toward an idle rank of 50 | 119 | | 9.3 |
| 512 diallers of a busy rank | 135 to 163 fail | | All in 12.5 s |

After those runs, a cookie was given 4 to 8 s in place of 2 to 4, and a new cookie stopped resetting the handshake's patience. The six jobs then took 10, 18 and 24 s on shared cores.
A run is slow if the first second's Hellos overflow the queue, before anything can be learned. A quarter to a half of its packets are then TCP's, whose dials the kernel repeats each second.
Waiting 1 s in place of 0.1 s before a spare connection's plain dial made no difference beyond that spread. It is kept because a dial that is not made costs nothing.

## Wrong guesses

A tester found [nine more](bugs/back-off-slowed-healthy-paths.md). The first five runs on 50 machines and the ranges above are from before their fixes.

- **Every timed packet updates the last round trip.** After a freeze, the acks of two rounds came together, and a lag of 20 s kept a flow from sending its Hello. The search of groups found that.
- **An urgent window that halves on loss,** for small messages. Twenty self-clocked windows keep a queue standing, and the law's level is tens of microseconds. A neighbour's burst took
  2 to 14 equal shares, against 0.3 to 0.6 without it, and 7.5 if the window also halved on delay. [The patch](alternatives/shrinking-urgent-window.patch) is kept. Streams of small sends wait for their receives instead.
- **Probing all connections seldom.** Two scripts have a firewall that forgets within 3 s. One closely probed connection for each rank is enough, since news of a death spreads.

## What it costs

On a path of over 50 ms, the first retry of a request waits twice the excess longer. Two cuts or pauses of under a second with only one ack between them slow the next repair by up to 0.9 s.
