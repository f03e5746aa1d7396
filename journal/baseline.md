# The baseline for later versions

Compare later work against commit `36c8b79`. It is the first with the final control law, and the one on which the main job was
checked from outside: `taketurns run`, without `--slow`, on 12 cores of an AMD EPYC virtual machine, seeds 1 to 3.

| scenario | slowdown | under `fair` | in `sim` | bursts over either bound |
| --- | --- | --- | --- | --- |
| four-jobs | 1.016, 1.019, 1.021 | 1.187, 1.176, 1.132 | 1.014 to 1.016 | 0 |
| rack-scale | 1.043, 1.039, 1.042 | 1.368, 1.368, 1.423 | 1.028 to 1.030 | 0 |

The data path had already been worked on by then. Its gains were measured against the commits before each, as
[sending in place](sending-in-place.md) and [many peers](many-peers.md) record.

## The figure for four-jobs moved

The results gave 1.21 for `fair` on seeds 1 to 3, and now give 1.32. The first was already out of date: 4fd21e2 gives 1.26. Over twelve
seeds, 4fd21e2 gives 1.335 (1.19–1.47) and 3752c20 gives 1.395 (1.23–1.48). Six seeds are worse, one is better and five are unchanged.

The cause was not found. On the seeds that were traced, the change came with b9f651a or the unrelated commits beneath it. Switching off the
rules for long round trips, the deeper cut or the higher lift does not undo it. `fair` escapes exact equal sharing (1.69) only by chance,
so a small disturbance moves a run a long way. `taketurns` gives 1.01 on both builds, so the wider gap is no improvement.
