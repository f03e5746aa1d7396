# An independent check of the promises about faults

`tests/system/independent/run` builds the tree, makes real processes fail under load, records what their clients sent and got, and
judges only that. It shares no code with the other tests, and needs root. Its options include `--seconds`, `--seed` and `--only`.
[The check of release 0.4](independent-check-0.4.md) has the latest outcome. Most of it is not in `make test`, since it
measures wall-clock limits. Run it in the foreground:
when a shell exited under it, its frozen children died of SIGHUP, as a frozen `sleep` does too.

Its relay cuts either direction, changes ports, and loses, repeats, delays, shortens and corrupts whole batches. It also
sends spoiled copies on both sides of a good one, since a receiver that writes before it checks would show there.

## Promises, checks and counts

The counts are from one default run, seed 765118900, on 20 cores that other work kept 77% busy. Longer runs added about
four times as many faults, with no other finding.

| Promise | Check | Count | Result |
| --- | --- | --- | --- |
| `acked N` means that N right bytes are in the output. Either end resumes after a kill or with lost, old or damaged state, and on a new port | `files`: each new range is compared as it is announced | 1.4 GB; 111 restarts, 12 freezes, 11 cuts, 17 port changes | Kept |
| A second process on one folder fails; an old incarnation that wakes is fenced | `files` | 12 and 8 tries; 1 old one woken here, 7 in other runs | Kept |
| Acknowledged bytes are not written again | `files`: both states wiped after the end, and the output's time must stay | 1 | Kept |
| Each change of source or output gives the documented result | `changes`: 8 changes, after a part or all, with either, both or no state lost | 64 | **Fault 2** |
| With a saved cursor, each effect happens once, in order and intact, and before its acknowledgement | `saved-cursor`: up to 200 streams at once, messages up to 24 MiB | 19,154 messages, 85 faults | Kept |
| Without one, nothing acknowledged is handed over again | `own-cursor` | 24,273 messages, 93 faults | Kept |
| A seekable stream repairs a receiver whose application was rolled back | `seekable` | 30,680 messages, 100 faults | Kept |
| An ephemeral stream fails at a restart or the timeout, and never seems to end | `ephemeral`, with a timeout of 3 s | 23 deaths and cuts; 3.01 s at worst | Kept |
| Sending in place corrupts nothing; a buffer is free after `flush`, or after a `receive_into` that timed out | `full-speed`, with freezes that leave reused pages queued; clients overwrite freed buffers | 15 GB, 266 freezes; 13 senders seen to splice | Kept |
| A spoiled packet is only dropped | `spoiled-packets`: 30% harmed, and posted buffers are checked past the message | 196,982 messages | **Fault 1** |
| Stalled within 1 s; data within 250 ms of a repair | `timing`: cuts each way, and freezes | 20 outages; 0.91 s and 46 ms at worst | **Fault 3** |
| The same after outages that outlast a session; an end's own freeze does not count | `long-outages`, of 10 to 13 s | 6 here and 20 in other runs; 105 ms at worst | Kept |
| Collectives are right, survive short freezes, and otherwise fail on every rank, naming the lost one | `collectives`: 2 to 5 ranks, half of the groups through relays | 2,348 results, 42 short freezes, 14 lost ranks | Kept |
| A run with events breaks no delivery promise, has no record fault, and keeps both bounds | `outages.toml`, and `overlapping-faults.toml`, with figures from a separate judge | 3 runs of each | **Miss 4** |
| Wrong key, empty file, full output disk, full state disk at each end, source or output written meanwhile | By hand | 1 each | Kept |

Not checked here: power cuts (so not that acknowledged bytes are *synced*), several machines, IPv6, the C and PyTorch
interfaces, a slow receiver's memory, and promise 4.

To see that the check can fail, three bugs were planted: a cipher that accepts bad tags, a receiver that ignores
`resume_from`, and a `recv` that commits before it writes. Each was caught by a run of 15 s.

## What failed

1. **A spoiled packet wrote into the application's memory. Fixed.** A fragment was opened straight into the posted buffer,
   at the offset that it claimed, before its tag was checked. Within a message a good fragment overwrites that, but past
   its end nothing does, and it needed no key. It hit 60 of 30,962 messages, and none of over 700,000 since. The messages
   themselves were always right, which is why no test saw it. Now a message's first fragment is opened aside and copied,
   which costs one packet's copy for each message. The alternative, to declare the whole buffer undefined, would surprise
   anyone who posts the rest of a large array.
2. **`send` exited 0 for an output that `recv` refused. Fixed.** A finished `recv` answered while it was still checking its
   file, and a finished stream cannot be aborted. It took a changed output and a sender with new state. Now it checks
   first. The price is that such a sender's timeout must cover that check.
3. **With only its replies cut, a receiver stalled after 1.2 s. Fixed.** Its 800 ms began once the sender reported
   deafness, 400 ms in. It now stalls when that report has lasted 400 ms: 0.83 s. Stalling at the first report was
   simpler, but would show a stall after every short cut.
4. **The replay bound is sometimes missed in `overlapping-faults.toml`. Open.** One real run of three had one burst of 428
   at 1.53x, on busy cores, just after a link that lost 10% was mended. The simulator has one such burst (1.54x, seed 5) in
   12 seeds, where `fair` has five (up to 2.03x). The equal-share bound always held. The check still fails on it.

One documented result was incomplete. Rubbish past the acknowledged bytes is replaced only while the receiver's state
survives. With both faults the file looks like someone else's, and is refused untouched. That is the safe answer, so the
manual now says so, and `files` accepts that refusal only at the very offset of its own rubbish.

## Three changes to tests, reviewed

- `overload` may be 1% slower than `fair`, and not strictly faster. Sound: eight bursts of 60 ms and their headers fill
  the link, which puts the floor near 1.92 for every policy. Its limit of 1.99 is unchanged, and no other scenario has
  the allowance. It is a weaker assertion than before, but the old one asked for the impossible.
- The fault search's applications sleep at most 60 times in each incarnation. Sound: the limit for a hang is unchanged and
  now measures the transport. It loses slow applications late in long streams.
- The test of `fair`'s equal shares leaves out each job's last two bursts. Sound: a last burst outlives its competitors, so the old
  test failed a run in which every other burst took 3.11 to 3.14 times its solo time, because one of 2.20 pulled the mean to 3.02.
  The margin is unchanged, and it averages ten bursts where the old one had eight or nine. It now also checks that there are enough.

## Repeated after the last fixes

The same harness, unchanged, was run twice more. On `1b0cea7` all 13 checks passed; so did 100,000 seeds of the fault search, and
1,002 SIGKILLs and SIGSTOPs of `send` and `recv`. On `a3d8dc7`, after a tidying that left simulated records unchanged, 12 passed
and **the replay miss above recurred**: one burst of 486, at 1.61x (`--seed 648300083`). That makes two real runs in five.

## After the second cipher, shared datagrams and the new law

The promises were listed afresh. Four things were new and unchecked, and each now has a check. The relay counts shared and
bulk-cipher datagrams from their headers, to show that they were reached. All runs had 8 cores, shared with other work.

| Promise | Check | Count | Result |
| --- | --- | --- | --- |
| Promises 1 and 2, as in the first table | The whole check, on `995757d` (seed 203335571) and `abfc915` (95702581) | 5.6 GB of files, 146,882 durable messages, 51 timed outages; stalled in 0.86 s and data in 103 ms at worst | Kept |
| The same when tiny and large messages share datagrams | `crowded-datagrams`: volleys of up to 200 calls, up to 18% of batches harmed | 332,249 messages, 346 freezes, 45 restarts | Kept |
| State written by `6138068` resumes, and the two versions talk | `--older PROGRAM`: each start of an end is of either version | 8 files of 700 MB over 211 starts; 444,328 messages | Kept |
| A killed rank is named in a second or two, and sends of every size are right | `closed-ports`, with a silence of 30 s | 19 kills; 0.82 s at worst | Kept |
| A late or frozen rank is not taken for dead | `late-joiner`, `closed-ports`, `collectives` | Since the fix: 90 late joiners, and 78 other freezes | **Fault 5** |
| Both bounds hold through outages | Both scenarios | See below | **Miss 6** |

5. **A living rank was declared dead. Fixed in `abfc915`.** A refusal from before a rank had opened its port was counted
   toward a silence that began just after it joined. The unchanged `collectives` check met it once in 5 groups. `late-joiner`
   then hit 3 groups of 6, against none of 10 on `6138068`. The simulated tests had missed it.
6. **The new law misses the replay bound more often just after a repair. Open at `abfc915`.** In the simulator, over seeds 1
   to 40 of `outages.toml`, one burst is over in each of seeds 4, 26 and 35 (1.62x, 1.93x and 1.57x). `6138068` has none, and
   1.32x at worst. Neither misses in 10 seeds of `overlapping-faults.toml`. The equal-share bound held in every run below too.

   | Real runs | Bursts over the replay bound, where the run trusted its machine | Where it did not |
   | --- | --- | --- |
   | `outages.toml` | 3 (1.64x at worst, with every core busy), and 0 | 4 and 5, beside 1 and 1 for `6138068` at the same time |
   | `overlapping-faults.toml` | 0 | 5 |

A group whose ranks are of both versions is refused on joining, with `incompatible` (2 tries). So `--older` leaves groups alone.

Three more runs failed through the harness's own faults. In two, the first draft of the volleys called `flush` on a restarted
sender that was behind the receiver's commit, which waits for ever, as [the promises](../docs/promises.md) say. In one, a
rank could not bind a port from the ephemeral range, so ports now come from below it. All were repeated with the same seeds.

Still not checked here: power cuts, several machines, IPv6, ICMP that is rate-limited or filtered, the C and PyTorch
interfaces, and promise 4. Shared-memory trunks and the barrier's bypass are met only as far as the two scenarios use them.

### Changes to tests, reviewed

The placement test's limit on a host's workers is **not as strict everywhere**:

| Hosts | 8 | 64 | 256 | 1,000 |
| --- | --- | --- | --- | --- |
| Old limit | 488 | 61 | 16 | 4 |
| New limit | 413 | 52 | 22 | 4 |

It is justified. If 100 of 256 hosts serve only a trunk port, some other must take 20 workers, and that placement was
measured to be better (a slowdown of 1.094 against 1.159). But the test grants those hosts without asserting that ports have
them to themselves. No other assertion since `6138068` is weaker, and the random outages have become stricter.

## After the law of path lengths, the guard's trust and the removal of OpenSSL

All 32 checks ran once on `b1ad266` (seed 829697080), on 8 cores beside other work, with figures from a separate judge.
30 passed. No byte was lost, repeated or wrong. The promises were listed afresh, and `forks` was added.

| Promise | Check | Count | Result |
| --- | --- | --- | --- |
| Promises 1 and 2, through the commands, Python, C and PyTorch | The whole check | 2.8 GB of files, 670,719 messages, 23,171 results of collectives, 1,220 traced writes, 43 timed outages; stalled in 0.86 s and data in 51 ms at worst | Kept |
| Streams and state of `d587806` work with this version | `--older`, 8 checks (seed 515508620) | 3.5 GB of files and 566,966 messages, over 596 starts | Kept |
| A program may exit with its endpoint open, and a forked child does no harm | `exits`, and `forks`, which fails on `d587806` | 10 exits, 563 children | Kept |
| `recv` spares a user's file named `output`, takes over an older claim, and refuses an empty `--state` | One-off commands | 5 cases | Kept |
| Promise 3, simulated | `simulated-churn` | 13 scenarios; no burst over the equal-share bound | **Miss 7** |
| Promise 3, real | Both scenarios | Both runs distrusted their machine: 3 and 5 bursts over the replay bound, none over the other. On `4cd69c5` both trusted it: none of 1,722 over either | Kept where trusted |
| Promise 4, simulated | `simulated-churn` | 10 faster than `fair`, 3 with nothing to gain | Kept |
| Promise 4, real | `real-churn` | 4 pairs of runs | **Failure 8** |

7. **Two bursts missed the replay bound, at 1.76x and 1.57x. Open.** They took under 0.6 of their equal-share time. One came
   just after a worker of another ring was killed, and one as it restarted. That ring's other workers were sending, as the
   links' records show. The replay lacks this traffic, since a burst starts there when its last worker does. `d587806` has
   three misses in the same scenario, and `fair` none. In 48 more scenarios (`churn.scenario`, seeds 0 to 47), 3 have a
   miss (1.98x at worst), against 6 on `d587806` and 10 under `fair`. 42 are faster than `fair`, and 6 have nothing to gain.
8. **`real-churn` showed no gain, since one run of each pair distrusted its machine.** It was not repeated. The slowdowns were
   1.039, 1.052, 1.034 and 1.044, against 1.030, 1.037, 1.189 and 1.042 under `fair`. So `fair` was near the floor in three,
   and up to 1.4% ahead. One burst of the third, which was not trusted, took 1.59x its replay time.

Not checked here: strangers and roll calls, the count of routers, the probe's timer, a receive from any rank, PyTorch's warning
about loopback, groups of mixed versions, forks from C, C++ or with a `GroupEndpoint`, C++'s own interfaces, power cuts and
several machines.

### Changes to the roll call's tests, reviewed

The test that now allows a budget for the answer is sound: the design holds the silence for 0.67 of one, so the old limit of
one sample cannot hold. With the new test beside it, that time is bounded on both sides. Planted values of 0, 0.2, 1.05 and
1.3 were caught, and 0.3 and 1 passed. A call that forgets the drain, renews the wait or never ends was caught too.

Two things are less well held. No test of the class makes a second call after a drained one, so removing `drained_ = false`
passes, though a stranger would then count as our own kind. And the tests now bring their own marks, so they no longer bound
the product's. No other assertion in `3f3566a` changed.

## After joint bursts came to bear the hosts' noise

31 of the 33 checks ran once on `64bc7e9`, in four groups (seeds 503894034, 1004191006, 358543779 and 157521155), on 12 cores
beside other work, with figures from a separate judge. 30 passed. No byte was lost, repeated or wrong.

| Promise | Check | Count | Result |
| --- | --- | --- | --- |
| Promises 1 and 2, through the commands, Python and C | 28 checks | 2.8 GB of files, 508,733 messages, 16,800 results of collectives, 43 timed outages; stalled in 0.85 s and data in 50 ms at worst | Kept |
| Promise 3, real | `outages.toml` | Trusted its machine: none of 1,232 bursts over either bound | Kept |
| Promise 3, real | `overlapping-faults.toml` | Distrusted its machine: 11 of 473 over the replay bound (3 and 5 in the two scenarios on `b1ad266`), none over the other | Passed, but times not judged |
| Promise 3, simulated | `simulated-churn` (seed 503894034) | 13 scenarios, 9,154 bursts; none over the equal-share bound | **Miss 9** |
| Promise 4, simulated | `simulated-churn` | 12 faster than `fair`, 1 with nothing to gain | Kept |

9. **One burst of `5-rings` missed the replay bound, at 1.505x. Open.** Its cause was not traced. The seed is not that of
   miss 7, so this is another scenario, and it does not show whether those two bursts have changed.

Not repeated: `real-churn` (so failure 8 stands), `pytorch`, `--older`, the one-off commands, miss 7's scenario and the 48 others.

The roll call's tests now close both gaps. Removing `drained_ = false` fails the new test of a second call. The marks are the
product's, though bounded loosely: planted values of 0.2 and 0.95 for `kNearFullQueue`, and 0 and 0.35 for `kEmptyQueue`, were
caught, while 0.31 and 0.89, and 0.29, passed. These tests do not cover what the guard adds to the marks for each further trunk.

## Release 0.2

The promises were listed afresh, and nine checks were added. Four of them run across a router in network namespaces. It has a
1 Gbit/s bottleneck and a rival TCP flow, and drops pairs of ports by a hash, as a dead spine would. 36 checks ran for 20 s each
on `2a77416` (seed 104067870), beside other work. 35 passed, and no byte was lost, repeated or wrong.

| Promise | Check | Result |
| --- | --- | --- |
| A repeated step is acknowledged, with the same, an old or an empty state. One that differs fails both ends at that step. Behind a restarted receiver, the flush fails | `repeated-steps` | Kept |
| A sender stays within its queue limit, and a burst of ten times that is committed once, through a storm | `queue-limit` | Kept |
| Nothing is acknowledged while a disk hangs. Both ends stall, fail with `storage`, and resume | `hung-disks`, `hung-files`, on a frozen ext4 image | Kept |
| Delivery survives a storm with up to 6/8 of the paths dead, a changing MTU and a name that moves | `dying-paths`, `routed-files` | Kept, but see 11 |
| Dead paths and a router's brief `reject` spare a group, and a killed rank is named | `routed-groups` | Kept |
| A rank may exit as soon as its operation succeeds, with up to 10% loss | `group-exits` | Kept |
| The judges find a lost, repeated, swapped or changed message, a false or missing end, an early acknowledgement and a wrong sum | `planted-faults` | 8 of 8 |
| Promises 3 and 4, simulated | `simulated-churn` | Kept in 4 scenarios |
| Promise 3, real | `outages.toml` | **Miss 10** |

10. **Real runs of `outages.toml` miss the replay bound more than 0.1 does. Open at `2a77416`.** Two runs that trusted their machine had
    14 and 9 bursts over it, at 2.77x and 3.17x. `20deb52`, beside the second, had none (1.19x). The equal-share bound held, at
    1.48x in the second against 1.01x. The simulator shows nothing in four seeds. Two later runs, with other work on over half of the
    cores, had 5 and 15. In the last (`206a834`, seed 2207030612), one burst also broke the equal-share bound, at 1.80x.
11. **Small bursts sometimes starve beside TCP. Open at `2a77416`.** With `--burst 333333B --every 3ms` and no fault, most starts get 390 to
    840 Mbit/s, but 2 of 14 stayed at 24 and 55 for their 3 s, as did 5 of 10 at 27 to 213 in another series. Bursts of 16 MB
    always got over 570. `20deb52` got 38 to 123 beside CUBIC. Two runs of `routed-files` in four (seeds 719861657 and 2207030612)
    missed their 40 s at such a rate.
12. **Data took 0.40 s to move after a long cut. Fixed.** A second run, on `a9c2724` (seed 2207030612), found it. After 10 s the listener forgets
    the session, and Hellos had backed off to 500 ms. They now stay within 80 ms toward a peer that once answered, and the same seed
    gives 59 ms. The simulated test had one cut that long, whose end fell just before a Hello. It now has five, and failed without the fix.

Not checked here: PyTorch, power cuts, IPv6, several machines, `--older`, and promise 4 on real processes.

### Changes to tests, reviewed

| Test | Verdict |
| --- | --- |
| `Faults.EveryRankNamesADeadOne` | Justified, since a rank may now exit once it has sent its part. A new test keeps the old timing and demands the name or the right sum |
| `Fold.Averages` | As strict: exact values, for a new signature |
| `COptions.LimitPortsAndPathsOfAGroup` | Justified. The upper limit now covers ports that are set aside too |
| `NoEntry.WrongKeyGetsNoReply` | As strict. Hellos back off, so its 1,000 rejected packets take longer |
| `SharedDatagrams` | The narrow path now drops probes too, which is stricter. "Full" allows one header's room, which is slightly weaker and follows from unpadded batches |
| `Pacing` | Weaker, as the behaviour changed: a first message of 150 KB is now paced, and only 20 KB on a used flow is shown to be spared. The first rate is now bounded on both sides |
| `Path.JitterIsNotMistakenForAQueue`, removed | Its mechanism is gone, but nothing tested random jitter. `HostNoise.RandomJitterIsNotMistakenForAQueue` now does; 0.1 would fail it, at 1.20 and 1.30 |
| `has_heard`, removed | Went with its method |
| Arrival clock and hop limit | The first is stricter. The second follows the new rule that every datagram starts at 64, and a new test holds that |
| `Paths.OfUnlikeRatesAreNearlyAsGoodAsTheBest` | 5% was not needed, so it is 3% again |
| The fault search's separate opening | Left a durable sender's first opening unused. Restored, and the place that a second opening shows is now checked |
| Its `aborted` | One flush behind the receiver excused every later `aborted` of that stream. It now excuses only the flush's own error |
| Its `storage`, recut messages and acknowledgements that go back | Justified. Each needs its cause: a hung disk, a saved end with the same digest, or a repairable stream whose receiver lost its place |
| PyTorch's failure, Gloo and Ctrl-C tests (read, not run) | Justified. Only the reference's calls and the way to set a timeout differ. Before the newest version, Ctrl-C in `backward()` may follow the group's error, as the manual says |

## After the small law

The same 36 checks ran once on each of three commits, beside other work. No byte was lost, repeated or wrong.

| Commit | Seed | Passed | `files` | Real `outages.toml` | Other work's part of the cores |
| --- | --- | --- | --- | --- | --- |
| `0aaf247` | 81873310 | 35 | Kept | **1 of 1,210 bursts over the replay bound**, at 1.502x; none over the equal-share bound | 44% |
| `f507cdd` | 1996528747 | 34 | **Fault 13** | **5 of 1,204**, at up to 1.67x; none over the equal-share bound | 47% |
| `0ca11cd` | 21907572 | 35 | **Fault 13** | Distrusted its machine, so times were not judged: 169 of 907, and 62 over the equal-share bound | 94% |

So miss 10 is still open. `simulated-churn` had no burst over either bound, in 9,484.

13. **A lone sender of small bursts can crawl on an empty path. Open at `0ca11cd`, and new since 0.1.** With `--burst 333333B --every 3ms`
    and no loss, `send` stayed `flowing` but moved 30 MB in 40 s, and under 2 MB in the last run. The table has the rate in the second
    second of fresh transfers on loopback, with other work on the machine. The schedule asks for 889 Mbit/s.

    | Commit | Path | Starts under 200 Mbit/s | Slowest |
    | --- | --- | --- | --- |
    | `20deb52` | The relay, on four shared cores | 0 of 40 | 840 |
    | `f507cdd` | The same, at the same time | 29 of 80 | 3 |
    | `0ca11cd` | The relay, on any core | 10 of 15 | 3 |
    | `0ca11cd` | Direct, on any core | 2 of 15 | 88 |

    In traces of such starts the guard is `yielding`, and there is no policer's limit. Delays of 200 to 500 us, which can only be the
    host's, count as a queue, since the false delay stays near 85 us. The weight falls to between 0.02 and 0.05 and stays there, so
    the flow yields to nobody. Fault 11 may be the same.

Each of the 54 scripts that show a fault of 0.1 ran once on `0aaf247`, where 51 passed, and once on `f507cdd`, where 53 did.
The one for an older PyTorch had only 2.13, so its pass shows nothing.

| Script | `0aaf247` | `f507cdd` |
| --- | --- | --- |
| CUBIC must get 50 of 200 Mbit/s behind a policer | **46** | **45** |
| An incast from 1,000 workers, simulated | **2 of 5 bursts over the bound, at up to 2.30x** | None; 1.22x |
| Hosts with unlike default TTLs must get rates within 1.25 times | **326 and 250 Mbit/s** | 306 and 269, though nothing about TTLs had changed |

Not checked here: PyTorch beyond those scripts, power cuts, several machines, `--older`, and promise 4 on real processes.

### Changes to tests, reviewed

| Test | Verdict |
| --- | --- |
| `BothSidesKeepTheirShare` | **Weaker.** Twenty seeds are justified, since 0.1 also missed the bound at 16 ms on seeds that it did not test. But the allowances cover a regression. At 1, 4 and 16 ms, 0.1 has 0, 0 and 11 bursts over it in about 1,400 each, and `f507cdd` has 4, 1 and 35 in about 1,240. The limit at 16 ms rose from 1.5% to 4.5% after `0aaf247` failed it, and 0.1's 0.8% would pass either. The old test fails on its own seed |
| `FairGivesEqualSharesWheneverJobsJoin`, split in two | **Weaker, and it covers a regression.** On the link that is never idle, 0.1 stays within 0.08 on all 20 seeds, so the old margin of 0.1 did not rest on its seed. `f507cdd` is up to 0.30 off, and over 0.1 on 4 seeds, so the new margin of 1.045 is three times what it needs. The margin for a lull went from 0.1 to 0.25, and to 0.4 after `0aaf247` failed on 3 seeds |
| The known misses of the bound, in `f507cdd` and `0ca11cd` | Weaker. Two limits doubled and four cases joined the list. They record what the law does, and do not show that it keeps promise 3 |
| `test_an_overloaded_link_leaves_nothing_to_gain` | Justified, with the same assertion. It tests the audit's verdict, and holds on 10 seeds of 10 |
| The replay bound in the shipped scenarios | Justified and as strict. It asserts what the verdict on promise 3 used to include |
| `ItsOwnQueueIsAllowedForAndLittleMore` | **Weaker.** It now passes in the very value that it expects, so a function that returns its argument would pass. The shaper's test still bounds the result from above, but no test shows that a measured queue raises a smaller stated wait |
| NCCL, `StaysOnItsOneCoreAndMovesBesideASpinningCaller` | Slightly weaker. It checks one thread of that name in place of all threads, but fails if there is none. The plugin starts only one |
| NCCL, `ThousandsOfConnectionsShareTheirSockets` | Justified. Only ThreadSanitizer's build drops to 1,000 connections, and the limit of 48 descriptors is unchanged |

Both sharing tests and the neighbour's pass on seeds 101 to 120 too, at `f507cdd`.

### The key exchange of `peer_key`, reviewed

Reading `7068253` found no fault of correctness. Both shares are in the transcript, a Welcome without a valid share is refused before
any state changes, and the listener's fresh share and nonce give each session its own secret. In a one-off program, 600 exchanges
agreed, and a durable stream delivered 1,000 messages once and in order across nine reopenings of its listener.

The simulator has no exchange, so the fault search never reaches it. A peer that dials anew prompts a Hello only on flows without
a `peer_key`, so the others wait for their timer. Nothing reads the feature bit. One key pair and two agreements take 4 ms of CPU,
which the network thread spends, so a thousand new peers would hold it for seconds.

### After the last fixes, at `5a1398e`

The crawl that `files` found was cured, as [the small law](small-law.md) describes: 40 of 40 starts through the relay reached 728 Mbit/s or more.
The author of that fix then ran the same checks once, unchanged, with seed 2889029341, and all passed. The real run of `outages.toml` had no
burst over either bound in 1,229. The margin of the test on a link that is never idle is now 0.6.

## Lanes, shared memory and the NCCL plugin

The promises were listed afresh, and twelve checks were added. Their clients lock each buffer with `mprotect` as soon as the manual
says that it is theirs again, so a late access kills them. A sanitizer would miss the cipher's accesses.

| Promise | Check |
| --- | --- |
| Promises 1 and 2 hold on 1, 4 and 8 lanes, among dead paths, and through shared memory or a change to it | `lanes-durable`, `lanes-ephemeral`, `lanes-routed`, `shared-durable`, `shared-ephemeral` |
| A call that times out, is cancelled or is closed has queued or taken nothing, and has let go of its buffer. A ready watch lets its call through | The same five, whose streams use blocking calls, asyncio, or a selector with `poll()` |
| The same holds while lanes lose their core and packets are corrupted at full speed | `lanes-starved` |
| Up to 1,300 collectives in flight on overlapping memory give the results of running in order, with the same bits on each rank. Every rank learns of an abort or a death | `flights`, `routed-flights` |
| NCCL slices arrive whole and in order, a finished send has arrived, and a lost peer is named in time | `nccl`, `routed-nccl`, `nccl-exits`, through both versions of the table |
| Neither packets nor state show the payload or the key. Another key gets no answer, a replayed session delivers nothing, and state outlives a change of key | `secrecy` |

### Planted bugs

Eight bugs were planted in the product, one at a time, and each met a run of 30 s. The first draft of the checks missed four.
Lanes had been running, but their tasks ended long before a caller could touch a buffer, and the relay was too slow to corrupt
what they opened. `lanes-starved` and `nccl-exits` were written for those four. `planted-faults` also forges 11 records.

| Bug | First draft | Now caught by |
| --- | --- | --- |
| A withdrawn buffer does not wait for its lanes | Missed | `lanes-starved`: the receiver crashes |
| A closed stream does not wait for its lanes | Missed | `lanes-starved`: the sender crashes |
| A lane accepts a bad tag | Missed | `lanes-starved`: `diverged` |
| An NCCL rank does not linger at exit | Missed | `nccl-exits`: its peer fails |
| A copy into shared memory is one byte short | Caught | `shared-ephemeral`: a corrupt message |
| A watch is ready before its acknowledgement | Caught | `shared-ephemeral` |
| Collectives ignore one direction of a conflict between a read and a write | Caught | `flights`: a wrong result |
| An NCCL send is done once it is queued | Caught | `nccl` |

### What failed on the way

14. **A rank that was paused while another aborted woke without the reason. Fixed in `d90b6cb`.** `flights` failed within four
    groups before the fix, and passed 27 groups with it.
15. **Random loss slowed a lone flow without limit. Fixed in `8ee09ed` on short paths, and open on long ones.** The loss was taken
    for a policer's. The table has the MB that `send` moved in 3 s at the end of one run of 20 to 40 s, across a router between namespaces. On the
    long path the acks wait about 10 ms behind TCP. No byte was wrong, and the bound excuses such a link.

    | Path and loss each way | 0.1 | `1168585` | `8ee09ed` |
    | --- | --- | --- | --- |
    | Short, 10% | 689 | 29 | 704 |
    | Short, 25% | 113 | 3 | 299 |
    | Long, 10% | 248 | Not run | 108 |
    | Long, 25% | 99 | Not run | 3 |

16. **A program that relies on 0.1's order of collectives can read stale data. Open, by design.** That manual said that collectives
    "run one after another". A program that starts a large all-reduce and waits only for a later small one found the first unfinished
    in 20 rounds of 20, against none under 0.1. No error shows. The changelog tells users to wait for each.
17. **An NCCL rank that ends with `_exit()` can fail its peer's last send under loss.** No slice is lost. The manual now calls that
    a death, and `nccl-exits` excuses that case alone.
18. **One simulated scenario of 21 missed the replay bound at `1168585`,** in 6 bursts of 412 and by up to 2.48x, while five rings overloaded
    a link. `fair` had 3 there, and 0.1 none. With the new guard it has 4, by up to 1.59x. The stated bound held.
19. **`Bound.HoldsForEveryBurst/Overload` fails on unseen seeds.** With `TAKETURNS_FIRST_SEED=1001` at `8ee09ed`, one burst took 1.54x its
    equal-share time. The other 96 tests of the promises passed.

Three failures were the check's own. It put rubbish in an output that `recv` had never written, which no crash can do. It expected a ready
message to outlast its sender's restart. And it ended every NCCL rank with `_exit()`.

Under AddressSanitizer, seven of the new checks showed no memory error. Under ThreadSanitizer, four showed no race, but two checks of
lanes ended early because the sanitizer could not map its own memory. Mixed with 0.1, streams are refused with `incompatible`, as the
changelog says, and one file resumed correctly across three changes of version at both ends. `taketurns doctor` named planted loss, dead ports,
a cleared DSCP and a black hole, and failed visibly at a cut and a kill.

### Changes to tests since `3b88eaf`, reviewed

| Test | Verdict |
| --- | --- |
| Two deleted tests of `Law` | As strict. Their logic moved to `BurstTracker`, whose new test covers both |
| `Level.DoesNotLowerTheBidOfANoisyHost...` | **Weaker.** Its faster rate went from 2 to 1 Gbit/s to fit a new constant. At 2, the slower host now bids 24% less. A new line bounds that at 25% |
| `EstimatesSizesThatWander` | Stricter in its 20 seeds, and the old seed still passes. It allowed 3 misses where there is 1, and now allows 1 |
| The learner's two tests of knowing nothing | Replaced, since it now expects a burst to be like the last. `BurstTracker` holds the case of a flow that never pauses |
| PyTorch's order of calls | **Weaker.** A small all-reduce is no longer a fence, which is finding 16 |
| Tests of groups | **Were weaker**, since they had come to run only over shared memory. They now run over both transports |
| PyTorch's count of threads, and Prometheus's last line | **Were weaker**, and are restored |
| The socket's batch tests | As strict. They moved to the switch's socket with their code |
| The Python stub | Slightly weaker. It skips every name that begins with an underscore when it compares members, but each must still exist |
| NCCL's one-core, pause and oversize tests, and the bystander's key | Stricter, stricter, stricter, and as strict |
| Shared memory off in `COptions` and NCCL's fixture | Justified, since ports and lost packets exist only on UDP. The plugin's default has just one test, so `nccl` also covers it |
| Training | Half the sizes and rates, on 10 seeds in place of one. The old workload passes on those too |
| Placement | Justified. Only switches with no workers and no events may share a process |
| `bound_test.cpp` and `neighbour_test.cpp`, with the new guard | Stricter. No limit rose, and five cases left the known misses. The ten that remained are breaches of promise 3 |
| `Overload` and `FourJobsBesideRenoOn4ms`, added to the known misses | **Weaker**, and true. Each held only on the seeds that it was tested on. They allow 0.1% and 0.2% of bursts over the bound |
| The guard's pause at a nearly full queue | Went with its mechanism. The test of overflows in a crowd, now on 30 seeds, covers its purpose |

### The final pass, at `17f7388`

`tests/system/independent/run` ran once in a fresh clone, with seed 907881022 and figures from a separate judge. Its 54 checks took 7 minutes on a
virtual machine with 32 cores, of which other work took about half. **51 passed and 3 failed.** No byte was lost, repeated or wrong.

| Promise | Count | Result |
| --- | --- | --- |
| 1, and the same after an old, empty or damaged disk | 106 GB, with 421,834 messages, 18,950 checked results or rounds of collectives and 43,909 NCCL slices. 856 kills, of which 279 also harmed the state; 1,087 freezes; 230 cuts | Kept |
| 2 | 44 timed outages. Stalled in 0.86 s and data in 0.16 s at worst. A killed rank whose port was seen closed was named in 0.81 s | Kept |
| 3, the stated bound | None over it in 5,315 simulated bursts, nor in the real runs | Kept |
| The replay bound, which is not promised | None over it in the simulator. One burst of `outages.toml` took 1.66x, and one of `real-churn` 1.57x. `overlapping-faults.toml` had 7, but distrusted its machine | **Miss 10 again** |
| 4, simulated | 7 scenarios of 7 were faster than `fair` | Kept |
| 4, real | No pair of runs both trusted their machine | **Failure 20** |
| NCCL ranks that exit under 10% or 25% loss | 29 pairs ended. The 30th was still moving after 60 s | **Finding 15** |

20. **Promise 4 is not confirmed on real processes, and one case shows no gain. Open.** The three real scenarios were then run again one at a
    time, with the same seed, which also reached a fourth. It has two jobs that load their link to 90%. That was the only pair to trust its
    machine, and it ran 3% slower than `fair`. Three more rounds of it followed, with the runs of a round side by side. Other work took 30%
    to 70% of the cores throughout, so a quiet machine may differ. In the simulator that scenario gives 1.021, against 1.105.

    | Scenario | Slowdown in each run | Under `fair` | Under 0.1 |
    | --- | --- | --- | --- |
    | First | 1.034, 1.055 | 1.063, 1.153 | |
    | Second | 1.052, 1.082 | 1.143, 1.121 | |
    | Third | 1.025, 1.082 | 1.165, 1.036 | |
    | Fourth | 1.070, 1.046, 1.084, 1.087 | 1.037, 1.067, 1.048, 1.050 | Not run, 1.043, 1.058, 1.067 |

    So it was faster in 6 pairs of 10. The fourth scenario gave 1.048, 1.076 and 1.095 at `8ee09ed`, so the law's last change is not the
    cause. One earlier pair, of another scenario at `1168585`, trusted its machine and gave 1.019 against 1.214. In the second run,
    `outages.toml` had 5 bursts over the replay bound, at up to 1.98x, and none over the stated one.

At this commit, finding 15's long path gives 98 MB at 10% loss and 8 MB at 25%, and finding 16 is unchanged. The 97 tests of the promises all
pass with `TAKETURNS_FIRST_SEED=2001`, which nobody had tried. `kill_storm.py --power-cuts`, which is not part of this check, found no violation in 292
power cuts, 108 stops and 16 cut links. A first attempt at it failed because its logging library had not been built.

The README, the page on delivery and the security page were read against these runs. Nothing seen contradicts them, except that the README's gain
was not seen in the fourth scenario. Not checked: several machines, real NCCL, the selector through C or C++'s own interface, running
out of memory, and the security page's claims about key exchanges, ICMP and other users.
