# Finding the packet size

## The problem

Three checks from outside broke the first design, which read the route's MTU once and stepped down after eight lost rounds.

- After ICMP, or a change to the interface, Linux refused each batch. We then sent its datagrams singly, and the kernel
  fragmented them. Nothing was lost, so nothing stepped down, and the rate stayed at a tenth.
- Hosts at 9,000 bytes had a path that silently took 8,950. Any packet over the next step, 1,500, counted as proof that the
  size passed, so a 4 KB urgent message every 10 ms kept bulk data from ever moving.
- Some drivers and hypervisors lose GSO batches without an error. The job timed out.

## Options

| option | verdict |
| --- | --- |
| Losses alone, compared by exact size | Mends the second case. But with 32 ports a narrow path shows only as a run on one port, and short runs are common: at 20% loss, three single packets in a row are lost on a port once in 125. Stepping down on that costs CPU for 30 s. Not built. |
| Start at 1,280 and probe upward, as QUIC does | Each session would pay several round trips of small packets, though in a data centre the route's MTU is nearly always right. Not built. |
| `IP_PMTUDISC_PROBE`, which ignores ICMP | One mechanism fewer, but it turns news that the kernel has at once into several lost rounds. |
| A size for each path | It would keep jumbo frames on the wide spines. The kernel applies one ICMP report to all paths anyway, and lost fragments would be cut again at each change of port. |
| **Losses raise a suspicion, and probes settle it** | Chosen. A false suspicion costs one padded packet, so the thresholds can be low. |

Each probe is followed on its port by a small witness. A probe counts as lost only if its witness arrived, so an outage or a
dead path proves nothing. The same trial, with two datagrams in one batch, tests GSO. It runs only after a single full-size
datagram has passed, since a small MTU loses batches too.

The kernel's refusal, `EMSGSIZE`, needs no probe. The session asks the route again at once. That also overrides an MTU that
the settings overstate, which used to be fragmented.

In the simulator, at 1 Gbit/s, the tests shrink a path to 8,950, 4,000, 1,500, 1,450, 1,280, 900 and 576 bytes in turn. A burst of 2 MB
ends within 500 ms each time, and the size then comes within 1% of the path's. The old steps would have used 1,500 for a path of 8,950.
With 5% loss and an outage each second, all 30 bursts still carried full-size packets.

## What went wrong on the way

- A run of losses first remembered the largest size that it had ever lost, and ignored smaller losses. After a step down
  every loss was smaller, so a second step never came. It now remembers only the latest round's.
- Data at first kept its size until all four probes were lost, and lost a window in each round trip meanwhile. A file of 20 MB
  through a path that shrank put 26 to 31 MB on the wire, in 14 runs. Keeping clear from the first lost probe gives 25 to 27.
- An older test dropped large packets only if they were data. Probes passed, so the size rightly stayed. No network can tell
  the two apart by size, and the test now drops both.
- Batches that vanish only above some number of segments pass the probe of two. Congestion control is then all that limits them.
