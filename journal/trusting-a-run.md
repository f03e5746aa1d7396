# When a real run is trusted

The first rule let a tenth of the workers' iterations end with timers a tenth of `buffer` late. mixed-cluster passed it with 69 bursts
over the replay bound, and none at half the speed. A machine falls behind only while many bursts meet, which is a small part of
a run, so the 90th percentile does not see it.

**Now 1% may be later than a twentieth of `buffer`.** That run of mixed-cluster had 0.9 ms there, against a limit of 0.5 ms.

## Measured

Two small scenarios ran for 10 s on 1 to 3 cores, at `--slow` 1 to 3.3: 16 of mixed-cluster's rings with half its uplink, and rack-scale
with three racks. `sim` gives them slowdowns of 1.22 to 1.24 and 1.026, and at most one burst over the replay bound.

| scenario | verdict | runs | bursts over replay | slowdown |
| --- | --- | --- | --- | --- |
| mixed | trusted by both rules | 6 | 13 of 3,750 | 1.23 to 1.40 |
| | only by the first | 4 | 45 of 2,422 | 1.26 to 1.32 |
| | by neither | 5 | 957 of 2,147 | 1.34 to 4.40 |
| rack | trusted by both rules | 5 | 0 of 2,107 | 1.04 to 1.07 |
| | only by the first | 11 | 5 of 4,500 | 1.04 to 1.08 |
| | by neither | 2 | 182 of 525 | 1.32 to 2.98 |

The limit was chosen on those runs. In six later ones it refused three, and trusted each at about half the speed. One was four-jobs with a
2 ms buffer: 1.057, then 1.016, against 1.013 in `sim`.

The line is not sharp. Nine of the eleven rack runs that it newly refuses kept their bounds, and one trusted run had 6 bursts over.
rack-scale and mixed-cluster themselves were not run again.

## What did not separate them

- **The switches' deliveries.** 99% were within 0.2 to 0.6 ms in every run, even at a slowdown of 4, since workers give way to switches.
- **Time spent waiting for a core,** from `schedstat`, summed over an iteration. It grows with the number of wake-ups, and its 99th
  percentile was 164 ms in a run that kept up, against 229 ms in one that did not.
- **How busy the cores were.** One core at 85% kept the bounds, and three at 63% did not.
