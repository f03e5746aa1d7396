# Shards

## The problem

[Lanes](lanes.md) share out the cipher and the system calls, but one thread still plans and acknowledges every packet. With traffic both ways, one rank
carried 36 Gbit/s on 16 cores and 38 on 9, or only 18 at an MTU of 1,500.

## The design

A process runs several whole cores, each with its own thread, lanes and ports. No stream spans two, so delivery has no second layer.

| Question | Choice | Not chosen |
| --- | --- | --- |
| What is dealt in a group? | The messages of each pair's bulk streams, below the plan. A sum's bits cannot depend on it, and each pair agrees by itself. | Parts of a plan. All ranks would need one count. |
| When? | Once the endpoint has delivered at 15 Gbit/s. Until then no shard starts, and the home has all its lanes. | From the start, which would cost slow networks ports and wake-ups. |
| If a firewall blocks the new ports? | The sender moves only when every stripe has opened. | Failing, or a setting. |
| Which message goes where? | Large ones in turn, since the receiver must post each buffer on the right shard beforehand. Small ones stay at home. | The least loaded shard, which would cost a copy. |
| The NIC's rate | Each shard books its batches on one shared clock, and waits only for its own. | A fixed part for each. |

## Speed

Gbit/s each way in `shards_bench`, on a Zen 3 virtual machine with 32 cores. Of three runs only the last had the machine to itself, and it is given here.
The second was within a quarter of it. In the first the hypervisor took half of the time, and all rates were about half or less. Three cases of those two runs timed out.

| Cores for a rank, and the MTU | TCP, a flow for each core | No shards | 2 | 3 | 4 | One for each core but one |
| --- | --- | --- | --- | --- | --- | --- |
| 6 at 9,000 | | 33 | 34 | 31 | | 31 |
| 9 at 9,000 | 64 | 38 | 41 | 40 | 40 | 41 |
| 9 at 1,500 | | 18 | 27 | 33 | 32 | 34 |
| 16 at 9,000 | 72 | 36 | 46 | 50 | 51 | 52 |

Eight ranks without shards carried 64 on 16 cores, beside TCP's 75. **The aims of 100 on 9 cores and 200 on 16 were missed.** TCP's cost for a byte rises by
half from 18 busy cores to 32, so the machine's memory is the likely limit, and both hosts share it here. More than four shards gained nothing, which set the default.

On four cores, shards first lost to lanes, because each message woke the home twice. One run each, on a busy Zen 5:

| Variant | No shards | 2 | 4 |
| --- | --- | --- | --- |
| A report for each message | 27 | 21 | 21 |
| Shards poll for 300 µs | 29 | 24 | 21 |
| Acknowledgements are reported in batches | 27 | 25 | 21 |
| Arrivals are too | 29 | 24 | 23 |
| **All three** | 29 | 28 | 26 |

## One bid

Dividing the bid by the number of shards was dropped unbuilt. Each controller would also measure only its part of the rate, and solo times and first windows follow that.
Instead each session's controller is told of the whole flow's deliveries, and the session takes its part of the window and rate. That needs nothing of
the policy. Sessions know that they are parts of one flow from their peers' identities, which differ only in the lowest bits.

That was not enough. With no stated rate, a batch's own time counts as queueing, and a part sends smaller batches and more probes, which meet a lower price.
These are a sharded flow's bytes over a plain one's under `fair`, simulated at 25 Gbit/s with four stripes, over three or four seeds:

| Variant | Rate stated | Not stated |
| --- | --- | --- |
| Two plain flows | 0.77 to 1.29 | 0.88 to 1.18 |
| The window and rate divided | 0.87 to 1.21 | 1.85 to 1.89 |
| The probes divided too | 1.04 to 1.21 | 1.85 to 1.86 |
| Batches sized as for the whole flow, with probes undivided | 0.90 to 1.08 | 1.51 to 1.61 |
| Both | 0.80 to 1.05 | 1.14 to 1.29 |
| **Both, with batches sized for three parts at most** | 0.86 to 0.88 | 1.18 to 1.35 |

With six stripes and a stated rate, the last two give only 0.56 and 0.58 to 0.74, since one batch then exceeds a part's window. That is a second reason for the default of four.
Four equal jobs took turns alike with no stripes, two or six: their bursts took 1.01 to 1.03 times the time alone.
