# Measured hosts in the simulator

## The problem

At 100 to 800 Gbit/s a buffer lasts 20 to 250 µs, which is as long as a host's own delays. The simulator's hosts were wrong in both
directions. Packets woke them at once and batches cost nothing, while `timer_lateness = "30us"` had twice the measured tail,
`delay_jitter` added up at high packet rates, and a NIC dropped like a switch. A law tuned on those hosts would fit the wrong faults.

## The decision

Each effect has its own key, and `hosts = "measured"` sets them all. [The manual](../docs/lab/simulator.md#measured-hosts) says which
figures were measured and which assumed. The defaults did not change: all 31 shipped scenarios, most of them cut short, gave the same
`flows.csv` before and after, byte for byte. Three alternating runs of four-jobs took 2.6 to 2.9 s before and 2.4 to 2.8 s after, on a busy machine.

These are four jobs at 200 Gbit/s on a 200 µs buffer, with 50 ms of compute and bursts of 15 ms, for 1.6 s on one seed. Cells give the
scorecard's slowdown and the loss.

| Hosts | Told the rate and the buffer | `--untuned` |
| --- | --- | --- |
| Ideal | 1.010, 0.00% | 1.006, 0.00% |
| Only late wake-ups | 1.337, 0.00% | 1.118, 10.43% |
| Only an interrupt every 16 µs | 1.007, 0.00% | 1.007, 0.00% |
| Only the cost of batches, on four threads | 1.007, 0.00% | 1.005, 0.00% |
| The same on one thread | 1.226, 0.00% | 1.227, 0.02% |
| Only a NIC that blocks | 1.010, 0.00% | 1.006, 0.00% |
| Measured | 1.179, 0.00% | 1.179, 6.51% |
| Measured, and the driver states the rate | 1.179, 0.00% | 1.088, 12.51% |
| The noise of `scenarios/true-rate` | 1.935, 0.00% | 1.145, 12.39% |

So late wake-ups do nearly all the harm here.

## Options

- **One thread for each host** is what an endpoint has, and caps it near 100 Gbit/s. Every faster scenario would then measure the
  data path and not the law. The measured host has a thread for each 50 Gbit/s instead, so full batches use half its CPU and small
  ones still hurt. Without `rate_per_thread` there is one thread.
- **The driver's rate** is not part of the measured host, since `--untuned` promises that workers are not told it. An untuned worker
  then takes its NIC for 400 Gbit/s. A lone ring uses 97% to 98% of its link from 25 to 400 Gbit/s, and **49% at 800**.
- **Polling** is not modelled, because the core has no way to ask for it. A law that polls needs three changes in `sim::Host`:
  `wait_if_asleep()` and `set_alarm()` skip the lateness while it polls, `receive()` ignores `pacing_` then, and `poll()` sets the alarm again when polling starts or ends.
- **Round robin within `Port`** is not possible. A port gives each packet its departure when it joins, and under round robin that
  depends on later arrivals. The simulator's fabric holds the queues instead. So the software switch lacks them, the kernel fabric
  does too, and `run` refuses such a scenario.
- **A class by protocol** would have needed no key. A job's `dscp` is closer to a real switch, and lets TCP be put in the wrong class.

## What it still misses

- Receiving costs only its acks. The batches of one poll, at most four, leave together, and their cost is paid afterwards.
- Real senders with 27 KB batches reached only 5 Gbit/s on the kernel fabric. The measured cost of a batch does not explain that.
- A real socket that is full refuses packets. The model blocks the whole worker, which then reads no acks either.

## Wrong guesses

- A first test expected simulated TCP to overflow its own NIC. It never does, since the endpoint holds every policy to the stated
  rate. A NIC queues only if that rate is unknown or wrong.
- On generated cluster 39, a first burst of 7 ms took 297, and only on measured hosts. That looked like a lost wake-up. A trace
  showed the law instead: it took the overflows at the start for a policer of 4 Gbit/s on a NIC of 200, and raised that by 1.5% every 20 ms.
