# Several NICs in one session

A training host has up to eight NICs. With one of them in use, a second added nothing, and the loss of the first failed the job.
[The guide](../docs/nics.md) says what a user sees, and [the results](../docs/results.md#several-nics) hold the current figures.

## One session, with rails beneath it

A *rail* is a local NIC paired with an address of the peer, and each rail has [its own ports](many-paths.md). A session has one key, one sequence of
packets, one window and one bid over all its rails. So data that is lost on one rail is simply sent again on another, and streams, groups and the failure
detector know nothing of it.

A session for each NIC was not built. Its streams would have to be moved between sessions after a failure, and eight sessions would bid eight times for a shared link.

A peer's list of addresses is only a claim. A rail carries nothing but probes until one is echoed with its token, so a peer cannot aim our data at a third party.

Three cases of not knowing a peer's addresses came to light later:

- Two ranks may first talk after a NIC has died. So the join passes round the start of each list, which adds 40 bytes for each rank to every join.
- A receiver may restart without the dialled address, and must still be recognized at its other one.
- The fault search replayed a Hello to a third endpoint with the same key, whose own addresses then kept the wrong session alive (seed 2655, of the first 5,500).
  A list is now taken only from the greeted host.

## Dividing the data

`RailBalance` gives each rail a share of the bytes in flight, and moves the shares until all rails meet one queueing delay. It needs no rates, which
virtual NICs do not state. These are the steps by which it got there. Figures are payload as a part of the NICs' sum in the simulator, where
headers allow 0.96. They were taken along the way, some with [the price law](price-law.md) and some with the law before it.

| What was wrong | Before | The change | After |
| --- | --- | --- | --- |
| A batch sized for the whole flow is a long queue on one of eight NICs. | 0.24–0.29 | Scale it by the NIC's part of the flow. | 0.95 |
| A rail that is 1 ms longer fills the window, and its packets seem lost. | 0.19–0.5 | Leave its length out of the window, and judge loss for each rail. | 0.84–0.92 |
| On one subnet, equal shares for all pairs make batches collide at the receiver. | 0.76–0.87 | Give each NIC as few partners as can take its rate. | Over 0.9 |
| A bad NIC that carries little still sets the flow's price. | 0.53 | Do not price a rail with under a sixteenth of the largest share. | 0.89 |

A rail's length was first the least of its first four delays. On a shared link that took a standing queue for length, and eight rails got 1.3 times one NIC's
share. Lengths are now differences between the least delays over one common period, which gives 0.98.

Real token buckets made the shares swing, since their queue is either nothing or milliseconds. A 40 MB all-reduce on two NICs of 400 Mbit/s took 0.50 to
0.57 s, against 0.425 s on one of 800. Pricing the rails' mean queue did not help, and fixed shares gave 0.44 s. So the step is now scaled by the longest
recent queue, and grows only while an error keeps its sign. That gives 0.43 to 0.45 s. Forgetting the peak four times as fast was worse.

On idle cores, four real NICs of 500 Mbit/s then carried 0.31 to 0.95 of their sum in six runs. Timers are punctual there, so batches are short, and a quarter of one is a packet or two.
No batch is now shortened below 6 KB, which gave 0.95 in all six. With 9 KB, four simulated layouts miss 90%.

## One IPv4 subnet

By default Linux answers ARP for any of its addresses on any NIC, so all packets may come in by one. A strict `rp_filter` drops those that come by the
other. Link-local IPv6 addresses have neither fault, so they are preferred on such hosts.
With the default ARP, 30 faults of five kinds in a running job stalled it for 0.06 s at most, with or without IPv6. Stalls of 0.6 to 1.2 s have been reported, and did not show.

## What it costs, and what is left

- A rail must pass both ways. One that works in one direction is left unused.
- [Last words](../docs/internals/groups.md#exiting) go over one TCP connection, which a dead NIC would lose. With several NICs, small operations wait for acknowledgements, which is one more crossing.
- PyTorch's store and NCCL's bootstrap do not fail over.
- After the loss of a NIC that carried nearly everything, the flow meets the slow one at its old rate unless rates are stated, and pauses until the controller
  has come down. With the present law, that pause lasts at most 70 ms in the simulator, at ratios of up to 100.
- Beyond 16 pairs on one subnet, each NIC gets two partners. Paired by their places, five or eight NICs with one fast one carried 0.25 to 0.35 of their sum unless the fast ones met.
  Each end now lists its NICs by their stated rates, which needs no new field, and gives 0.98 in the simulator. NICs that state no rate are still paired by their places.
- With no stated rates, eight simulated NICs of 25 Gbit/s carried only 0.57 of their sum from 30 to 60 ms after the start. With stated rates they carried 0.95.
- Over the first 300 ms on a shared link of 25 Gbit/s, eight NICs took 0.75 times one NIC's share with stated rates, and 1.28 times without. One NIC that is as fast as the eight took 0.25 and 1.34 times.
- `bench/datapath` with one NIC took 1.01 times as long at f8e41e24 as before it. Its rows vary by over 10% between runs, so a smaller cost would not show.
- In seed 5437 of the fault search, `PeakRate` takes a flow's first measurement across a cut and a clock jump of 36 minutes, and finds 264 bit/s. That caps the flow at 11 kbit/s,
  which is too slow to measure again in time. Restarting the measurement after a gap of half a second between samples cures that seed, and is now done.
- Nothing was measured on physical NICs.

## Under a paced law

The balance was built for a window, and five of its habits failed when the law began to pace. The figures are from the tests of `tests/sim/nics`, on three to eight seeds.

| Fault | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| More NICs took more of a shared link. | Rails were first timed while the queue rose, and took up to 330 µs of it for their lengths. The old law's frequent drains had hidden this. | A length is at most what other rails have overtaken by. | 0.83 to 0.95 of the link | 0.49 to 0.56 |
| Three NICs did not fill two. | The flow's pacer and the NICs' ran at one rate in series, and each lost the time that it waited for the other. | At the NICs' rate, the pacer runs a quarter faster. | 0.85 of the sum | 0.93 |
| A rail of 1 ms more made the rate swing. | The loop ran at the short rail's round trip, on a mean queue that was older. | Overtaken samples of such a rail are not priced, and the round trip includes the mean length. | 0.80 to 0.84 | 0.91, and 0.95 with both |
| A rail of 1/40 of the rate kept a quarter of the share for 150 ms. | A timing stood for the time since the last batch was sent. So the head of a train, which meets no queue, outweighed the rest. | It stands for the time between arrivals. | 0.20 to 0.77 | 0.98 |
| A rail of 1/50 of the rate slowed the good one. | It timed out, answered a probe, and came back with its stated share. | One that fails again within 250 ms comes back with half its last share. | 0.70 to 0.92 of the good NIC | 0.95 |

A wider window changed neither the second nor the third.
