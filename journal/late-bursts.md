# Late bursts: what was mended, and what to do next

Five fixes changed the law: [frozen estimates](bugs/estimates-froze-behind-a-queue.md), [small sums](bugs/small-sum-before-a-large-one.md), [the floor of long bursts](bugs/long-bursts-floor-outbid-others.md),
[light loss](bugs/light-loss-was-taken-for-overflows.md) and [short queues](bugs/short-queues-were-taken-for-tcp.md). Those pages give what each gains by itself.

## All five together

A cell gives the simulated bursts over the bound and the slowdown, on the unseen seeds 2001 to 2020. The first seven families are those of [hard_families.py](alternatives/hard_families.py), and the later ones the scorecard's.

| Family | Release 0.4 | Now |
| --- | --- | --- |
| longmix | 147, 1.98 | 18, 1.97 |
| longvs, where `fair` has none and 1.60 | 144, 1.63 | 17, **1.71** |
| longlate, where `fair` has none and 1.52 | 12, 1.56 | 7, **1.63** |
| overload | 153, 3.45 | 124, 3.46 |
| relaunch | 1, 1.46, with 16% lost | 0, 1.41, with 14% lost |
| chain | 334, 3.19 | **358,** 3.24 |
| tcp | 25, 1.51 | **29,** 1.50 |
| `lossy-cable` | 15, 1.19 | 2, 1.15 |
| `long-trip` | 12, 1.27 | **16,** 1.28 |
| `route-change` | 9, 1.32 | 8, 1.32 |
| `policer` | 3, 1.14 | 3, 1.14 |
| `busy-hosts` | 0, 1.09 | 0, 1.10 |
| `crowd` | 0, 1.21 | 0, 1.22 |
| `long-bursts` | 0, 1.05 | 0, 1.05 |

The rises in late bursts are smaller than one seed's share of them. Chains that are loaded to at most 100% went from 13 of 15,497 to 2.
**Long bursts beside a job that never pauses were slower than under `fair`, and are now more so.** The link is always full there, so their wait buys no turn.

## How to judge a change

- Read each trial constant from the environment, in a scratch copy. One build then plays every variant, and a family of 20 seeds takes a few seconds.
- Neither the tests nor the families suffice. Only `busy-hosts` caught one bad change, and only the tests beside TCP caught another.
- Any change of the wire draws every simulated test anew. A test that then fails has usually found a fault that shows on a few seeds in a hundred. Play hundreds, and trace the worst.
- A rule that needs evidence leaves most runs exactly as they were, so its cost is easy to see.

## Next steps

[A later search](searching-the-law.md) tried the first four, and found that the clusters below had not become worse.

1. **Rates that are too low.** A flow that has never had the link takes its bursts for long ones, and goes on losing. Nothing was tried.
2. **Relaunches and overloads** still flood the link. [The attempts](bugs/short-queues-were-taken-for-tcp.md#tried-and-failed) name a lead.
3. **A job that gains nothing from waiting should stop.** That would mend longvs, longlate and the overlapping styles of training.
4. **[Wide rings](bugs/wide-rings-rest-on-their-floors.md).** The few flows that crawl through their last tenth on hashed spines were not traced.
5. **[Long bursts on a long route](bugs/long-bursts-floor-outbid-others.md#tried-and-failed)** outbid a short route.
6. **Not begun:** policers, longer routes, queues that TCP shares, promise 4 on real sockets, and the whole cluster under this law and under `fair`.

`bench/clusters 1000-1006` gained nothing: 83 of 2,659 bursts are late, against 73 before, and 19 against 15 under `fair`. Cluster 1006 has 62 of them.

## The release against 0.4

These are late bursts on fresh seeds from 21001, before the fix for [longer routes](bugs/patience-for-a-crowd-hid-a-longer-route.md). Errors are those of the difference.

| Family | Seeds | 0.4 | Commit 01e1f9b0 |
| --- | --- | --- | --- |
| overload, chain, relaunch | 64 | 790, 795, 5 | 255, 602, 2 |
| longmix, longvs, longlate | 64 | 492, 419, 49 | 97, 90, 39 |
| tcp, fastmix | 64 | 70, 321 | 77, 335 |
| `tcp-16ms`, `true-tcp`, `policer`, `overloaded` | 64 | 42, 114, 28, 58 | 46 ± 6, 129 ± 12, 29 ± 15, 22 ± 25 |
| Sizes that vary, that vary undeclared, and that are overstated, on 0.5 to 2 ms | 64 | 185, 220, 87 | 154 ± 36, 257 ± 32, 55 ± 17 |
| `bench/clusters` | 10 | 40, at 1.138 | 41, at 1.156 |

One cluster, 21009, ran at 1.36 for 1.23 and accounts for most of that difference. It was not traced. The other rows of the scorecard were within 3% on 12 seeds, or faster.

A tester had seen 11% to 15% of bursts late for jobs that change their size on a buffer of 1 ms, against 1% to 4% in 0.4. That did not repeat.
On real sockets, 2 of 484 were late in three runs of four such cases, and 2 of 499 in 0.4. Counting the laggard's pace moved the three simulated families by under 20 bursts each, in both directions.

All of `tests/reproducers/sharing` ran once on four reserved cores of a busy machine. Two scripts ended otherwise than listed:

- `guard-takes-default-jobs-for-tcp` had one late burst of 139, and one of 131 on a later build. Release 0.4 has one of 121 under the same judge, so it is listed as open, and fails if a tenth are late.
- `tcp-starves-jobs-that-state-a-fast-nic` [had become worse](bugs/discounts-hid-tcp-from-a-fast-nic.md).

Two more passed then, and failed in later runs:

- `long-route-takes-a-short-routes-share` failed once in seven, by one burst of 34. Its medians are those of 0.4, which passed five runs of five. That burst was not traced.
- `guard-takes-a-crowd-on-fast-nics-for-tcp` failed 6 of 16 runs that had three cores each, by 1 to 4 bursts. It is now listed as open. Release 0.4 failed its first three runs, by 1 to 6 bursts.
