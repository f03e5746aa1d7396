# The trial

**Problem.** Nothing told an operator whether Taketurns helps a cluster. `status` and `compare` had promised gains where there were losses, and our own runs between machines
needed PyTorch, a script for each job and clocks that agreed.

## Choices

| Question | Choice | What else was weighed or tried |
| --- | --- | --- |
| How do hosts meet? | The first opens a group of one and grows it. So a list, a first host with a count, and each launcher share one mechanism, under the user's key. | A fixed list of members cannot start from a count, and reports differing lists as silence. |
| When does a run end? | The first number of each sum counts the hosts whose time is up. No clocks are compared. | With a fixed number of iterations, a starved job ends alone, which flatters it, and the run has no bound. |
| Slower than what? | The compute time plus the fastest contender's lone burst, for all contenders. | Against its own lone burst, release 0.5 would have had 1.20 on the machines below, and not 1.34. |
| How many connections has TCP? | 1, 4 or 16, while each step gains 20% alone. | Doubling, with the best of three sums, stayed at one connection with 1% loss at 80 ms, since slow start hid the gain. CUBIC had 3.45 then, and 2.30 with 16 and larger jobs. |
| How large are the jobs? | Sums grow until their rate stops rising. A burst lasts 80 ms or 8 round trips, and has at most 128 MB. | Stopping at the first sum that was long enough found 15 Mbit/s on that path of 300. Now it finds 105. |
| How long do they compute? | As long as all the bursts occupy the path, which is three round trips less than they take. | With whole bursts, they filled under half of 20 Mbit/s at 80 ms. Now they fill 59%. |

Two guesses about errors were wrong, and were deleted. An endpoint's statistics do not show whether the first host has answered a newcomer, so hosts gave up on one that started late.
And rejected packets do not prove a wrong key, since a firewall that blocks one direction causes them too.
On a busy machine, one host also blamed a firewall for the port that its failing neighbour had just closed. A host now waits for news of the first cause, and longer if its own error may be an effect.

## Against `bench/noisy_path`

`bench/noisy_path/beside_trial.py` plays both on one path with the same jobs. Three runs of each, on busy cores, differed by up to 13 points, which looked like a fault. It was mostly chance:
single runs of CUBIC range from 1.0 to 1.4. These are means of 24 runs, or 48 for CUBIC, on 32 cores that ran nothing else. The new law is an early build, and the sizes were given, so the probe played no part.

| Path | Transport | Trial | `run.py` | Difference | Its standard error |
| --- | --- | --- | --- | --- | --- |
| `vm-caps` | Release 0.5's law | 1.378 | 1.363 | +0.015 | 0.017 |
| | The new law | 1.017 | 1.022 | −0.005 | 0.002 |
| | CUBIC | 1.242 | 1.227 | +0.016 | 0.013 |
| `metro` | Release 0.5's law | 1.150 | 1.128 | +0.022 | 0.012 |
| | The new law | 1.039 | 1.003 | **+0.036** | 0.009 |
| | CUBIC | 1.225 | 1.219 | +0.006 | 0.010 |
| `quiet` | Release 0.5's law | 1.125 | 1.155 | −0.030 | 0.013 |
| | The new law | 1.048 | 1.050 | −0.002 | 0.004 |
| | CUBIC | 1.261 | 1.218 | **+0.043** | 0.012 |

Two of the nine miss the target of 3 points, and one is at it. All three are on paths where `run.py` gives each job hosts of its own, and the trial's jobs share two.
That was a wrong guess at the cause, since the differences are as large with `ranks=3`, where both share their hosts:

| Path | Release 0.5's law | The new law | CUBIC |
| --- | --- | --- | --- |
| `metro,ranks=3` | **+0.045** | +0.022 | −0.004 |
| `quiet,ranks=3` | +0.024, with a third of the runs disturbed | +0.012 | **+0.036** |

Over all fifteen, the trial reads 1.6 points higher. `run.py` counts the iterations that a late job plays alone, and leaves out the time by which a job oversleeps. Both would lower its figure, but neither has been measured.

With the present law and 24 fresh seeds, all six comparisons meet the target. The standard errors are up to 0.015.

| Path | Taketurns: trial, `run.py` | CUBIC: trial, `run.py` |
| --- | --- | --- |
| `vm-caps` | 1.026, 1.029 | 1.235, 1.238 |
| `metro` | 1.038, 1.026 | 1.237, 1.247 |
| `quiet` | 1.026, 1.029 | 1.233, 1.221 |

## An independent test

It gave three hosts 37 odd command lines and settings, and then 90 kills, freezes, cuts and restarts at random moments. None hung. The settings found these, which are fixed.

| Fault | Cause | Now |
| --- | --- | --- |
| With `TAKETURNS_INTERFACE`, it silently measured the network of the hosts' names. | That variable changes nothing for an endpoint that has an address. | The hosts meet at their names, and both contenders play on the interface. A launcher's names cannot be changed, so a refusal would not do. |
| Two hosts with each other's `--rank` were reported as dead. | Each gave the other's address for itself. | The meeting names the mistake. |
| A host without descriptors blamed its neighbour, and one without threads was not named. | `accept` failed unseen, and the thread's error was of another type. | Both name the host and the cause. |

If TCP alone was cut in mid-run, the hosts said only that a sum had stalled. `TCP_USER_TIMEOUT` now fails the one connection whose data goes unanswered, after twice the silence, so that a dead host is still named first.
A firewall that sends resets looked like a neighbour's own abort, so a host that fails now closes nothing until it has told the others. A cut within the very last sum of a run can still show only as a stall.

## Between real machines

**The question, written beforehand.** On one machine, the hosts share their clock, their cores and their kernel, and the path is one that we emulate. Does the trial meet by name
between separate machines, find a cap that it was not told, end in three minutes, and report what the earlier scripts found there: that release 0.5 loses to TCP, and that the new law does not?
Four machines are the fewest that repeat [those runs](real-machines.md).

They were virtual, with four cores each, joined by tunnels with an MTU of 9,000 and capped at 200 Mbit/s. Each law had one trial of three rounds, with sums of 1.1 to 1.2 MB and 240 ms of compute.
The trials took 161 and 165 s, found 167 and 182 Mbit/s, and every sum was right. Both said that TCP had won.

| Contender | Slowdown in each round | Late bursts | Burst alone, ms | Stolen from the worst host |
| --- | --- | --- | --- | --- |
| Release 0.5's law | 1.37, 1.30, 1.34 | 25 of 501 | 106 | 6% |
| CUBIC | 1.02, 1.03, 1.04 | 0 of 639 | 72 | 11% |
| The new law, in an earlier build that left ring steps unpaced | 1.20, 1.19, 1.22 | 1 of 354 | 138 | 37% |
| CUBIC | 0.99, 1.08, 1.07 | 0 of 386 | 94 | 29% |
| BBR | 1.44, 1.36, 1.40 | 1 of 310 | 110 | 35% |

The new law took turns, and lost by its lone burst. With so much time stolen, that proves little, and only a note said so. The verdict now names a host that loses over 20%.

## A verdict that needs evidence

**Problem.** "The worst round beats the other's best" is met by chance in 1 trial of 3 with two rounds, and 1 of 10 with three. The target is 1 of 20.

| Option | Outcome |
| --- | --- |
| A t-test on the rounds | Not built. CUBIC's rounds vary by 0.08, so three would miss a true gain of 20% about half the time. Paired by round, it takes a steady drift for a win. |
| Always four rounds | Chance gives 1 in 35 whatever the noise, but a long path has no time for them. |
| **Four where they fit, and a lead of one spread with three rounds, or four with two** | Below |
| Playing a spoiled round again | Not built, since the trial would outlast what it announces. |
| Comparing each lone burst with the probe | Not built. A bucket's credit or slow start after idle would spoil every round. |

False winners in 1,000 modelled trials of one transport against itself:

| Rounds | Luck | Drift | Slow spells | Pauses | Waves | All together |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | 17 | 0 | 7 | 5 | 31 | 0 |
| 3 | 10 | 0 | 1 | 0 | 21 | 1 |
| 4 | 23 | 0 | 2 | 0 | 35 | 2 |

On real sockets, a build whose first contender was CUBIC too named a winner in 2 of 100 trials. They had two to four rounds, with drifts, spells and pauses, on a very busy machine.

More connections are not always an advantage, which was a wrong guess. On one link of 40 Mbit/s, three jobs on BBR had 1.05 to 1.17 with one connection, and 1.52 to 1.75 with 16. So a count that wins alone must also win among the jobs.
