# 3,000 workers on one machine

**The problem.** Larchmont had met its target once, for 7 s. Run again for 4 s on 32 Zen 3 cores at `--slow 8`, the
[baseline](baseline.md) gave 1.56 with 66 of 539 bursts over the replay bound. With workers dealt round the cores and
[rings between switches](software-switch.md) it gave 1.08, and at `--slow 6` 1.32. In each of the bad runs a quarter or more of
the machine was idle, while workers' timers ran milliseconds late.

## Where the time goes

16 racks on 10 Zen 4 cores at `--slow 5`, settled, as shares of the busy time. No function but the context switch passes 7%.

| | sending | receiving | sleeping, waking, timers | own code, cipher and copies | disk |
| --- | --- | --- | --- | --- | --- |
| workers | 16% | 7% | 18% | 20% | 2% |
| switches | 15% | 4% | 3% | 14% | |

A worker wakes twice for each batch that it sends: once for data and once for an acknowledgement.

## A wrong guess: that the idle quarter was imbalance

It looked as if free switches piled onto some cores and starved the workers bound there. But every core was within a few points of
70% busy. Sampled five times a second, the machine is 97% busy while all 60 jobs burst together, and 10% busy while they all
compute. A flow with a quarter of its rate sends smaller batches, so a bunched phase needs several times the CPU of a settled one.
If the CPU, and not the link, limits that phase, there is no queue to part the jobs, and they stay bunched. **So the least `--slow` is
set by the first few iterations,** and a run that gets through them has a quarter of the machine to spare.

## Binding

It was built for the wrong reason, and still won. 32 Zen 3 cores, 3.5 s at `--slow 6`, one run each:

| bound to cores | bursts played | over the replay bound | 99% of deliveries within |
| --- | --- | --- | --- |
| workers only, dealt round | 427 | 38 | 5.1 ms |
| switches too, and workers dealt into the room left | 524 | 7 | 0.32 ms |
| **switches too, and workers with their own switch where there is room** | 538 | 6 | 0.38 ms |

On 10 cores all three held, as did no binding at all, and the last took 12% less CPU for each batch than the first, since most
wake-ups stay on one core. Binding whole racks had failed before because 50 racks do not divide among 32 cores. Now a full core passes
on the same share of every job. A test then showed that all the cores passed on the *same* jobs, so they start out of step.

Bound processes cannot dodge another program, so small machines leave them free.

## Correcting the plan

Every job has workers on every core, so the busiest core holds up all of them. Under the fixed plan the cores ran from 68% busy
(the spine's, whose cost was overestimated twofold) to 95% (the one that serves the disk's interrupts). The launcher now reads each core's
idle time every iteration and a half, and workers move between bursts. Three alternate runs of 5.5 s at `--slow 8`, on a host with other tenants:

| | cores busy | slowdown, with the share of time that the hypervisor took |
| --- | --- | --- |
| fixed plan | 65 to 95% | 1.099 (5%), 1.152 (7%), 1.441 (21%) |
| **corrected** | 80 to 92% | 1.101 (3%), 1.093 (5%), 1.212 (13%) |

The cores are clearly more even. The slowdown follows the hypervisor more than the design, so a gain there is not shown.

## Do switches or hosts add to breaches of the bound?

mesh-200 for 10 s, about 5,950 bursts, one seed, under the control law of the time:

| | slowdown | over the replay bound | worst |
| --- | --- | --- | --- |
| `sim` | 1.257 | 4 | 1.72 |
| `sim`, with 50 µs links and 125 µs of jitter, like the switch's rounds | 1.269 | 4 | 1.77 |
| real, 10 cores 50% busy (`--slow 6`) | 1.266 | 2 | 1.54 |
| real, 68% busy (`--slow 4`) | 1.275 | 7 | 1.69 |
| real, 66% busy (`--slow 3.5`) | 1.278 | 5 | 1.74 |
| the same, switches at nice -15 | 1.268 | 10 | 1.85 |
| the same, switches real-time (85% busy) | 1.273 | 3 | 1.57 |

The rounds cost 0.01 of slowdown and no breaches. What adds breaches is a process that loses its core: in the busier runs, switches
woke over 5 ms late between 7 and 24 times. A real-time class removed those, but needs root, took 30% more CPU, and would let an
overloaded run freeze the machine. A larger `--slow` is the remedy.

The flatter law showed the same on mixed-cluster: 69 bursts over the replay bound in real time, with 1% of the workers' timers
0.9 ms late, and none at `--slow 2` or in `sim`. The first run was still called `trusted`, which led to [a stricter rule](trusting-a-run.md).
On relaunch, one run in four had 23 breaches, those looked at all within 0.2 s, with prompt switches and late workers. The others had 0 or 1.

## Tried without enough gain

- **A spinning process on every core,** so that no virtual core halts and waits for the hypervisor: 1.079 to 1.089, against 1.075 to 1.086.
- **Batches that grow twice as fast with a late timer** (`kBatchPerLateness`): 1.15 and 1.11 against 1.17 and 1.18 on 10 overloaded cores.
  It is the most promising of these, but would change every real run's batches, so the control law would need tuning with it.
- **Rounds twice as long** saved 13% of the switches' time and 3% of the run's, for twice the jitter.
- **Not listening until the pace allows a batch, even with the window shut** (`alternatives/doze-until-paced.patch`) was meant to halve
  the wake-ups. It saved 9% of them and about 2% of the CPU.

## Why larchmont gave 1.67 after the control law was rewritten

On one machine larchmont gave 1.67 at `--slow 8`, with timers milliseconds late. The suspects were the control law's answer to
late timers, and the lab. It was neither: the transport's batches had become smaller.

- **Lateness alone does little.** Six racks in `sim` give 1.025 with exact timers, 1.028 with a mean lateness of 400 µs, and 1.22 at 1 ms.
- **The same lab did well with the older transport.** Six racks on four cores load a machine as 50 do on 32. Side by side on a busy
  machine at `--slow 8`, `36c8b79` gave 1.115, `20deb52` 1.110, and `0f8d13c` 1.525, with 1.68 over the whole run.
- **A batch held 1.7 packets instead of 3.0,** so each packet cost half as much CPU again. A batch lasted at most two grains, or 222 µs
  on a 4 ms buffer, which is one whole packet at 100 Mbit/s. Release 0.1 had let it grow to 480 µs when timers were late. Without that
  relief the first iterations are limited by CPU, and the jobs stay bunched.

These are six racks for 4 s at `--slow 10`, on four otherwise idle machines with four Zen 5 cores each:

| longest time of a batch | runs | packets in a batch | slowdown |
| --- | --- | --- | --- |
| `20deb52` | 4 | 2.2 to 2.4 | 1.037 to 1.046 |
| 2 grains (`0f8d13c`) | 20 | 1.4 to 1.5 | 1.09 to 1.31 |
| 6 grains | 2 | 2.9, 3.2 | 1.039, 1.110 |
| up to 3 packets, in proportion to the grain | 2 | 2.2, 2.4 | 1.040, 1.082 |
| 2 × lateness, up to 750 µs | 4 | 1.8 to 2.2 | 1.053 to 1.074 |
| **4 × lateness, up to 500 µs** | 4 | 2.1 to 2.2 | 1.041 to 1.052 |
| 4 × lateness, up to 750 µs | 4 | 2.1 to 2.5 | 1.044 to 1.060 |
| 8 × lateness, up to 500 µs | 4 | 2.1 to 2.7 | 1.036 to 1.046 |

The last row is slightly better, but it changes the batches of every host whose timers are 28 µs late, which is most hosts. The rule
chosen starts at 55 µs. Its limit is twice the sender's lead. The control law's own grain is unchanged. The first trial of larger
batches ran on a shared machine and showed no gain (1.43 to 1.50, and once no steady state), which nearly ended the search.

### The whole of larchmont, against older commits

The older commits cannot play ECMP, so this is larchmont cut to 5 s at `--slow 8`. Each pair of commits ran alternately on a machine
with 32 Zen 3 cores and nothing else to do. No run was `trusted`.

| commit | slowdown | CPU seconds | over the equal-share bound | over the replay bound |
| --- | --- | --- | --- | --- |
| `20deb52` | 1.094, 1.081, 1.070 | 1,133, 1,158, 1,151 | 0, 0, 0 | 0, 4, 2 |
| `f92e494` beside it | 1.104, 1.097, 1.097 | 1,217, 1,224, 1,213 | 0, 0, 0 | 0, 0, 0 |
| `36c8b79` | 1.520, 1.583, 1.394 | 981, 1,008, 1,036 | 0, 0, 0 | 43, 52, 8 |
| `f92e494` beside it | 1.477, 1.125, 1.093 | 1,138, 1,218, 1,223 | **34 of 796**, 0, 0 | 64, 15, 1 |

So the new transport is still 1.5% slower here than release 0.1, and takes 6% more CPU. The run at 1.477 is unexplained, since its logs
were not kept. Its machine was 81% busy and the others' 88%, and the hypervisor took under 0.2%.

## larchmont-ecmp on one machine

**The target of 1.10 was missed.** These are single runs of 7.5 s at `aa16886`, on the same kind of machine. `sim` gives 1.07. No burst
was over the equal-share bound.

| policy | `--slow` | slowdown | p99 | busy | packets in a batch | `trusted` |
| --- | --- | --- | --- | --- | --- | --- |
| `taketurns` | 10 | 1.205 | 1.35 | 89% | 1.9 | no |
| `taketurns` | 12 | 1.142 | 1.22 | 88% | 1.5 | no |
| `taketurns` | 16 | 1.132 | 1.21 | 87% | 1.3 | yes |
| `taketurns` | 20 | 1.107 | 1.16 | 83% | 1.1 | yes |
| `fair` | 16 | 1.633 | 1.79 | 65% | 1.3 | yes |
| `taketurns --paths 1` | 16 | 2.209 | 3.16 | 55% | 1.0 | yes |

More slow motion hardly frees the machine, because batches shrink as the timers become more exact. That must end at one packet in a batch,
which `--slow 20` has nearly reached. No larger value was tried.
