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
