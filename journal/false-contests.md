# False contests

## The problem

With [the hard test for TCP](hard-drain-test.md), Taketurns flows convicted each other on hosts that were short of cores, and the contest then never ended. Five jobs on two cores had 19 to 38 of the small job's 55 bursts late.
Real DDP jobs without hints convicted seven times in a run. The same test also missed TCP on a fast link, and TCP that sends both ways.

Figures are simulated unless they say otherwise. They are of 6 to 20 tuning seeds, and the law changed between rows, so compare only within a row.
"The busy crowd" is the scenario `guard-takes-a-crowd-on-fast-nics-for-tcp` with hosts that are absent for up to 4 ms. "The crowd after TCP" is the same on quiet hosts, with CUBIC for one second.

## Why flows convicted each other

We had guessed that a host's absence spoils a drain. No trace showed that. They showed these causes.

| Cause | Cure | Without it | With it |
| --- | --- | --- | --- |
| A draining flow did not slow down. Its pace is a part of its estimated share, which reads too high on a host that sends in bunches. | Late in a drain, it sends at most half of what it delivers. | The busy crowd competes for 53% of its time. | 3% |
| On a slow link the period is 250 packets, but only for a flow that had seen the link. A newcomer waited 20 ms for neighbours that came due after 60. | Behind a usual queue, every flow goes by its peak. | `long-bursts-beside-a-ring`: 4 late | None |
| Trust needed a pause of a period and less than half of the link. Restless jobs never earned any. | Each calm drain that succeeds earns it. | The busy crowd: 24% late | 16% |
| Urgent bursts overflow a buffer of 2 ms by themselves. | There, a drain that leaves no queue clears the count of overflows. | `guard-takes-default-jobs`: 21 convictions in a run | 2 |
| One flow's level was 10 to 60 times its neighbours'. It filled the buffer, and they were right to convict it. | [The noise](the-loop.md) is measured alike at any rate. | On two real cores: 8 of 99 and 11 of 77 late | 0 of 114 and 1 of 113, and no conviction |

Real DDP jobs without hints then ran at 1.107 and 1.095, with one conviction in the two runs. That was before the last two rows.

Since trust now comes sooner, it buys 2.5 periods for 4. The worst burst after a route change fell from 1.48 equal shares to 1.24.

## Ending a contest

Claims drained on their own clocks, and kept 0.8 of their rates, so five of them never emptied 40 ms of buffer. The rule for floods began only at 10% of lasting loss, and is deleted.

| Design | The crowd after TCP: late, and time in contest | Beside TCP |
| --- | --- | --- |
| The rule for floods | 18%, 85% | `tcp-16ms` 1.26 |
| All claims join a drain at a fall of a fifth, and keep half | 15%, 77% | The drains did empty the queue, but one success cost too little credit. |
| The same, and an empty queue ends the contest with full trust | 3%, 18% | Four jobs on 4 ms: 14% late. Claims crush TCP, so the queue empties beside it too. |
| The same with no trust, on buffers of 6 ms or more, and a burst that opens behind a low queue ends it too | 5%, 27% | A lone job convicts anew in each burst: 1.22 for 1.18. |
| **The same, but only under 4% of lasting loss,** which takes several claims | 8%, 31% | `tcp-16ms` 1.27 to 1.29, and four jobs on 16 ms 1.42 for 1.37 |
| The same with a shorter memory of loss | 5%, 15% | Four jobs on 16 ms: 1.72 |

`tcp-gone` now competes for a quarter of its time, for nine tenths. A newcomer among claims sees their drains succeed, so it convicts at its first overflow of a long queue.
That must not be its own opening's: eight jobs that begin together had 13% late, and 0.3% once the first seven round trips did not count.

[A trial](alternatives/contest-on-trial.patch) lost. Its claim was to hold at most three times the residue, and to drain in full until the first loss. But a starved flow's guess of the link is so high that its first window overflowed anyway.
The busy crowd gained nothing, and a route was no longer found, with 10% late.

## TCP that was missed

| Case | Cause | Cure | Without it | With it |
| --- | --- | --- | --- | --- |
| `true-tcp` on 300 µs | TCP at its NIC's rate leaves the queue empty until a burst opens. `Deference` took that for a queue of the host's own, and waited. | A burst that lost packets is no such evidence. | 20 late, 1.34 | 8 first bursts, 1.30 |
| `true-tcp` on 1 ms | TCP's host held it at nine tenths of the link. The flow took the rest, lost nothing, and each drain succeeded. | Three slow drains in a row are proof. | 3 of 8 seeds have every burst late. | 1 or 2 first bursts |
| `tcp-vm` | A ring's TCP moves its queue between the two ways, so each drain saw a fall. | A fall that leaves the round trip as it was is none. | 37% late, 1.80 | 19%, 1.40 |
| A first burst on 1 ms | A starved flow has too few packets to lose one at each overflow. | A full buffer counts. | The worst burst of 20 seeds takes 2.07 shares. | 1.00 |

Slow drains count only above 3 Gbit/s. At 100 to 400 Mbit/s the flows' own drains are as slow, and an overload lost 8% of its packets.
Counting overflows on fast links cured both cases of `true-tcp`, but took `measured-ranks` from 1.02 to 1.24.
A moving queue trades against overloads of rings between noisy machines. With looser limits `tcp-vm` had 8% late, but five rings on capped machines ran at 1.59. They run at 1.50, and at 1.41 without the rule.

## What drains cost

| Change | Gain | Cost |
| --- | --- | --- |
| Behind fewer than five levels, the period is up to five times as long. | `vm-caps` 1.068 to 1.025, where no drains give 1.027. `busy-hosts` 1.069 to 1.051. | A neighbour with a higher level holds its queue for longer. The busy crowd has 15% late for 10%. |
| A flow that has just missed a drain joins the next at a slight fall. | Long periods drift apart, so one flow shortened the queue alone each time. A latecomer's floor stayed 40 µs high, and it had a third more than its share. | Shorter periods cured that too, but gave `vm-caps` 1.034 for 1.023. |
| A flow on three trunks or more does not drain their usual queues. | `cluster-on-a-shallow-chain`: 0.9% late to 0.5% | None was seen. With two trunks, `loaded-chain` had a late burst. |

Drains had also helped a `fair` job beside long bursts, which then took 1.58 equal shares. The long job still doubted its rate, which raises its floor. It no longer does so once it has measured three quarters of its NIC's rate. With two thirds that gave 1.34, but starved a job on a long path.

That chain was back at 1.0% after later changes, with or without contests. A floor that makes up for three trunks or more sooner gave 0.7%. Release 0.5 has under 0.1%.

A lone claim on a buffer of 2 ms loses as much as several do, and gave way to itself. Claims no longer take turns there, and `tcp-on-two-trunks` has 1.7% late for 3% to 4%.

Blocking FSDP jobs lose 76 ms in an iteration, and 72 with no drains. `fair` gains as much.

## One pause made a host busy

This was no contest, but was found with the same traces. After a pause of 232 ms, a host counted as busy for six seconds, and kept 10 ms of data in its NIC. A ring's acks waited behind that and came in bunches.
The job then measured twice its true rate, took itself for slowed, and deferred although it was alone. One absence now counts for at most 8 ms. The worst burst of that scenario fell from 1.5 to 2.0 replay times to 1.11 to 1.16.

## Equal flows lock their phases

Two flows under `fair` widened an offset of 30 ms to 33.4, with or without drains. Both were paced exactly, so one always queued behind the other's packet, read 7 µs more, and had 5% less.
Their paces now vary by 1.5% at random. Eleven sizes of that, from 1% to 20%, all gave 30.7 to 32.3 ms, but 5% made three shares unequal. Weights that rise along a burst cannot lock.

## What is left

- **Flows with unlike levels still convict each other,** and a contest is a poor answer to that: it fills the buffer. Next, let a first conviction behind a few milliseconds only raise the flow's level to the noisy one.
- Several claims lose 4% to 6% of their packets, which crushes TCP. With gentler claims an empty queue would be proof that TCP has gone. Slower growth alone cut the loss by a quarter, and slowed the jobs by 0.1.
- On busy hosts the queue falls at each absence, and the drains that flows then join keep the weights from acting. A short burst beside a long one is late in 4 seeds of 200. Joining none there left 3, one of them at 4.5 shares.
- The guard has grown, to 1,070 lines. Nothing here was run on the rig beside real CUBIC or BBR.
