# Unfinished work

## The next control law

[next-law.patch](next-law.patch) replaces release 0.5's law, its guard and their estimators, with the tests and the manual's page. Apply it with `git apply --3way journal/unfinished/next-law.patch`.
It is not the default because it fails its gate: all tests pass, no row of the scorecard is slower by over 0.03, and none has more late bursts.
Read [one law](../one-law.md), [the level beside TCP](../level-beside-tcp.md), [a queue for each host](../a-queue-for-each-host.md) and [the run between machines](../law-between-machines.md) first.

### The scorecard

Run `bench/scorecard SEEDS taketurns '0.5:--program OLD' --gate`, where `OLD` is built without the patch. On seeds 1001 to 1003, which are now used, the geometric mean is 1.168 against release 0.5's 1.207. These 6 rows of 49 fail.

| Row | The patch | Release 0.5 |
| --- | --- | --- |
| `equal` | 1.052 | 1.017 |
| `rack-ecmp` | 1.137 | 1.051 |
| `mesh-200` | 1.327 | 1.292 |
| `overloaded` | 1.577, 23 late, 3.5% lost | 1.540, 2 late |
| `tcp-1ms` | 1.344 | 1.209 |
| `policer` | 1.355, 6 late | 1.435, none late |

`crowd` (1.26) and `measured-ranks` (1.17) pass, but the prototype had 1.03 and 1.01. On `bench/noisy_path --quick`, 5 rows of 14 miss, against 10 for release 0.5: the lone calls of `vm-caps`, `vm-stolen` and `metro`, and both rows beside TCP.
`sharing/policer-is-flooded.sh` still fails. Between real machines it starves nobody, but loses to CUBIC where cores are stolen.

### Tests that fail

54 of 2,182 simulated and unit tests fail, with their limits unchanged. Many fail narrowly, and a few of those come and go with any change.

| Program | Tests |
| --- | --- |
| `promises_test`, beside TCP | `Bound.*`: `OneJobBesideRenoOn1ms`, `BesideCUBICBehindAPolicer`. `MissedBound.*`: `OneJobBesideCUBICOn4ms`, `OneJobBesideRenoOn4ms`, `OneJobBesideRenoOn16ms`, `FourJobsBesideCUBICOn4ms`, `FourJobsBesideRenoOn4ms`. `NeighbourOnBuffer.*`: `1ms`, `16ms`. `Sampled.*`: `cubic_on_a_shallow_buffer_starves_a_job`. |
| `promises_test`, the rest | `Bound.*`: `IncastFrom1000On500us`, `SmallJobsThatFillTheLink`, `UntunedInOverload`. `Sampled.*`: `cluster_on_a_shallow_chain`, `jobs_on_a_link`, `long_bursts_beside_a_ring`. `ShippedScenario.*`: `mice_and_elephants`, `three_bottlenecks`. `EcmpScenario.*`: `crowded_pod`. `EcmpMesh.*`, `Overload.*`, `LongPath.*`, `LongerRoute.*`, `Neighbour.AnOverload*`, `BusyHost.ShortBursts*`. |
| `control_test` | `RateLaw.SharesALink*` (1.7 for 4), `RateLaw.GivesNoLargerShare*` (2.3 for a shorter path), and the three of `Sharing.Fair*` |
| `protocol_test` | `Paths.BuyNoLargerShareOfOneLink/1` to `/5`, `Paths.PortsAreReplaced*/1`, `Paths.ThatWereAlike*/3`, `Batches.GrowOnly*`, `LimitOnPackets.*/0`, `ReceiverOverflow.HoldsNo*`, `SharedDatagrams.ArePadded*` (it counts 49 padded datagrams, and wants over 50) |
| `training_test`, `changes_test` | `Styles.*`: `RingsOfFour`, `BlockingCallForEachLayer`, `Fsdp`, `FsdpOnAnOverloadedLink`, `FsdpWithLargeLayers`, `TensorParallel`. `Turns.AJobThatChanges*`. |
| `plans_test` | `Cluster.AnAllReduceOnALongPath*` (67 ms for 50), `Cluster.ManyHostsInARack*`, `EveryShape.TakesTurnsWithItsLike/3` |
| `shards_test`, `groups_test` | `ShardsOnALink.TakeAbout*`: `5To5`, `5To5Stated` (1.6 shares). `HalfOfThePathsDead.FailNoRankBehindAFirewall`, **in which a rank fails, and which was not traced.** |

**Not run at all:** the tests in real time, of Python, PyTorch, NCCL on sockets, `status` and the tuner, the sanitizers, most reproducers, `bench/clusters`, the rings at true rates and `make demo`.

### What to try next, in this order

1. **End false contests.** Among our own flows a small suspicion of TCP stands, flattens the weights and lengthens the queue. With an earlier contest, forcing `own_class` cured `RateLaw.SharesALink*` and took a crowd from 1.34 to 1.09.
   Make both failing tests of `RateLaw` pass first, since they take 0.1 s and read the shares exactly. Play every other failing case with `own_class` before tracing it. A crowd's first overflow looks like TCP to a flow that has never seen a drain succeed.
2. **Trace `HalfOfThePathsDead`,** the only failure in which a call fails.
3. **Win back wide jobs.** With almost no floor, `rack-ecmp` ran at 1.08 and `mesh-200` at 1.28. An endpoint's solo time comes from its own best rate, so in a wide job every flow seems late. Take it from the job's progress. Play the case on one fat link too, since the hash was not the cause.
4. **A lone group yields to itself.** Stale reports count as a lead, and its log weight falls to about -5. Without the lead, a lone call on `vm-caps` gained 8 ms. Short collectives, as in FSDP, also swing the queue between 0 and 5 ms, and no choice of weights changed their loss.
5. **Latecomers** take 6 to 30 µs of a standing queue for their path, since no drain begins behind a short queue. That fails two tests of `Sharing.Fair*`.
6. **Beside TCP, detection is what fails.** A forced contest took 287 ms on the rig, against CUBIC's 246. Beside BBR the flow's peak is half the link.
7. **Shrink it.** `src/control` has 3,438 lines, for a target of 3,000. The law has 52 constants in `Params` and about 50 more beside its parts, for a target of 50 in all. The 18 for hosts, batches and paths should leave `Params`.
8. **Before it lands,** play each row of the known issues again, and bring the results and `tests/reproducers/open.toml` up to date. Groups do not share their progress yet: only the lab's workers call `set_burst_lead`.
