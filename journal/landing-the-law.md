# Landing the law

**The problem.** Release 0.5's law starves jobs between real machines: on 32 of them, 126 of 450 calls were late. The new law had none late there, but [failed 11 tests](before-the-landing.md), and was worse in cases that no test played.

## The cures together failed more tests than before

[The rate alone](the-rate-alone.md), [the noise](noise-at-any-rate.md) and [false contests](false-contests.md) were each cured at their cause, and each passed the tests that had ever failed. Together they cured 8 and broke 17.
Running only the tests that had failed before was the wrong guard, since each change broke others. Bisecting the new failures over the changes found a cause for most.

The last nine were ended mostly by taking changes back. Each change was switched on and off in one build, in all combinations.

| Change | What it did | Kept |
| --- | --- | --- |
| No shift in a burst's first six round trips | FSDP 0.96 to 0.90 of `fair`'s loss. But both incasts were late and short bursts found no turns, in all 8 combinations. Two round trips did the same to the incast. | No |
| A floor that comes sooner beyond two trunks | The shallow chain 1.0% to 0.7% late. But a long route took a short one's share: 3.6% late, and 2.3% at half the power, for a limit of 2%. | No |
| Blind round trips count as progress | `Pipeline` lost 1.5 times `fair`'s loss on average, against 1.3 without. Counting only the empty round trip failed FSDP or the buckets. | Deleted |
| A first burst may pass its peak | It cures a first burst in `busy-pod`, but made one late under light loss. | Only until it loses a packet |
| Rings ask for news in a collision | Simulated noisy rings of 8 ran at 1.10 with news and 1.17 without. But the job that changes then lost 8.4 ms, for a limit of 8.1. [Only for rings of over five](alternatives/news-only-for-wide-rings.patch), `busy-pod` had a late burst. | Deleted |
| Opening faster after bursts of up to 12 or 16 round trips | The shallow chain had 1.6% late. | No |

The fifth row is a real cost, and both tests that decided it have little margin. Try it again once they have more.

## An incast of a thousand

It began to fail when the lab's hub went, whose messages had kept the flows' samples coming. One flow of the thousand would fall to a packet in 5 to 12 ms. Each sample stands for at most a round trip, so it remembered its loss and doubted the empty queue for dozens of them.

| In a first burst that has lost packets | Worst burst, in equal-share times |
| --- | --- |
| Nothing | 3.11 on 8 seeds |
| Forget the loss after three round trips without a sample | 1.84 on 20 |
| Also count those as round trips without a queue | 2.58 on 30 |
| Forget the loss, and pace at a quarter of a packet in a round trip or more | 1.59 on 40 |
| **All three** | **1.45 on 40,** of which the test has 20 |

## Tests with little margin

No limit was changed. But the last choices were made by these tests, so their passing says less than it seems to. They will fail under harmless changes of timing.

| Test | On other seeds |
| --- | --- |
| `EcmpScenario.*/busy_pod` | About half have a burst that is late by the replay. |
| `Styles.*/Fsdp` | About one set of seeds in four fails. |
| `OverlappingStyles.*/Pipeline` | A set gives 1.3 ± 0.35, for a limit of 1.5. |
| `BusyHost.ShortBursts*` | One seed in 50 to 100 has a late burst. |
| `Sampled.*/cluster_on_a_shallow_chain` | About 1% are late, which is its limit. |
| `Turns.AJobThatChanges*` | Its limit is half of `fair`'s loss, which varies by a fifth even over 30 seeds. |
| `Hints.JobsWithABucket*`, `EveryShape.*/3`, `Sampled.*/long_bursts_beside_a_ring` | They failed in some of the combinations above. |

## Why it landed before it met every condition

It was to have no family of the scorecard with more late bursts than release 0.5. The scorecard was not played again on the final law, and these are known to be worse:
[uneven clusters from 400 Gbit/s on](uneven-clusters.md), TCP [behind a shared policer](sharing-a-policer.md), and [noisy rings that overload their link](false-contests.md). Real machines outrank the simulator, and there the old law breaks the bound in a quarter of its calls.
