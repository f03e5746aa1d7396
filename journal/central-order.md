# The central order

## The problem

On an uneven cluster no schedule reaches 1.0, so a slowdown of 1.15 says little by itself, and `fair` gives only the other end of
the range. The reference was a prototype outside the project, with its own scenario reader and its own figures.

## The decision

`lab/central` plays the prototype's two best orders in a fluid model, and writes an ordinary record. The audit's code computes the
figures, and the compute times are the workers' own draws, so the reference and a run differ only in how the links are shared.

It was checked against the prototype on 28 shipped scenarios and 21 generated clusters at true rates. Cells give its whole-run
slowdown less the mean of two of the prototype's seeds, which differ from each other by up to 0.009.

| Version | Cluster 12, at a load of 136% | Cluster 5, at 120% | overload |
| --- | --- | --- | --- |
| The first | +0.078 | +0.016 | +0.017 |
| A flow keeps its share of the replay while it really sends | +0.024 | +0.008 | +0.017 |
| Also steps of 1/200 of the shortest burst, not 1/20 | -0.005 | +0.002 | +0.008 |

The first version was within 0.005 on every shipped scenario but overload, which hid both faults. Without the first change, the replay ran
ahead, so bursts turned urgent too soon. Without the second, a full link idled for the rest of each burst's last step.

Now 44 of the 49 are within 0.009. Four are 0.02 to 0.04 higher, and all four halve a link's rate for a while, which the prototype
ignores. With the rate left alone they are within 0.011. Cluster 0 is 0.014 lower. It pauses three jobs, and the likely cause is that the
prototype counts their first iteration afterwards, which the audit excuses. The three larchmont files were compared only with the first version, and were within 0.004.

## What it does not do

**It does not keep the bound.** Beside a job that never pauses, a burst of 0.1 s took 0.59 s, where its bound is 0.31. The short
job is served first, so its copies pile up in the replay, and the replay then says that the long burst is not yet late. The prototype
has late bursts there too. Capping the deadline by the equal-share time was not tried: it should cure this, but would move the reference for which the targets were set.

It is also not quick on large fabrics, since it shares every link again at each step. A generated cluster takes up to 2 s, mesh-200 10 s, and
crowded-pod 29 s. The first version took 90 s on larchmont-ecmp. So `sim` and `audit` do not compute it.
