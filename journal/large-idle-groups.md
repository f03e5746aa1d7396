# Joining and idling with 1,024 ranks

## The problem

An idle rank took 1% of a core, and 5% after an all-to-all of 256. It probed 19 neighbours twice a second, and each stream sent a heartbeat every 1.6 s. A wake-up costs
about 0.1 ms on a virtual machine, so 0.1% allows under ten a second, whatever the group's size. The first all-to-all of 128 ranks on four cores once took 95 s.

## Decisions

- **Streams sleep.** Longer heartbeats cannot do: a firewall needs one in 30 s, which is 34 a second for 1,023 peers. A rank that has waited for a second invites its peers instead.
- **Only the next rank is probed often,** while its witness is connected and nothing is amiss. The kernel shows deaths, so probes need find only freezes and cuts. A silence counts from the first
  probe that went unanswered, so rare probes shorten no pause that a rank may survive.
- **Streams open 32 at a time,** and **a starved thread retries more slowly.** Hellos, Offers, tail probes, path probes, the monitor and invitations each retried every 50 to 200 ms, while a reply took 300.
- **One netlink socket** serves the queries about routes. Opening one takes a lock of the whole kernel, and the queries were a quarter of the join.

## Measurements

`real_group` has eight ranks to a namespace. The first table has three alternating runs on 32 quiet cores.

| | Before | After |
| --- | --- | --- |
| Join of 1,024, s | 1.8, 2.9, 3.1 | 1.7, 1.7, 1.9 |
| The same with a silence of 2 s | | 1.6, 1.6, 2.6 |
| All know of a death, s | | 0.5 to 0.9 |
| An idle rank of 1,024, % of a core | 1.0 | 0.05 |
| The same with a silence of 2 s | | 0.63 to 0.67 |
| First all-to-all of 256, s | 2.9 to 4.2 | 1.1 to 1.3 |
| Idle after that | 4.5 to 5.4 | 0.2 for 12 s, while base round trips are probed, and then 0.03 to 0.06 |

Those are the processes' own times. The kernel still sends about 60 keepalives and replies a second for each rank, so that firewalls remember the witnesses.

| Change, by itself, in single runs on a busy machine | Gain |
| --- | --- |
| Opening 32 at a time | None shown: 7,300 packets a rank for 128 ranks, against 6,500 for 112. It bounds the retries toward peers that are late. |
| Slower retries, with rings that are not touched in advance | The first all-to-all of 256 on eight cores fell from 11.2 s to 6.3, and the second from 4.6 to 1.5. The join did not change. |
| One netlink socket, with the engine's new ownership of the core, on quiet cores | The join of 1,024 fell from 3.5 s to 1.7. |
| Fewer stray timers | Idle ranks fell from 0.073% at 72 ranks to 0.062% at 128. |

## What failed

- Probing distant neighbours every 15 s at any silence gave 0.22% at a silence of 2 s. But of two adjacent ranks that froze together, one was named late, which the monitors' search caught.
- The join was thought to be slow from retries. The 44 s that had been seen were on four cores, and the old code nearly met 3 s on 32.
