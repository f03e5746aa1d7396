# Wide rings on a short buffer were no faster than under `fair`

## Found by

The tester of sharing, in the simulator.

## How it showed

Four rings of 24 at 25 Gbit/s with 200 µs of buffer run at 1.72, against 1.71 under `fair`.

## Cause

The knee and the cut for loss lower the weights, and spare the floors. Nearly all flows then rest on their floors, which hardly depend on progress.
The allowed noise and the fast level take 110 µs of the buffer, so two flows are already beyond the knee.

## Fix

While the buffer overflows, a flow's floor falls with its lead over its job's slowest flow. That flow keeps its whole floor, and the job ends when it does. Jobs of one flow, and runs with no loss, are exactly as before.

These are whole-run slowdowns over the first 4 s, which hold 10 to 14 iterations. Rings of 6 played three or five seeds, and rings of 24 two.

| The floor's factor | Rings of 6 | Rings of 24 |
| --- | --- | --- |
| None | 1.64, with 2.0% lost | 1.71, with 2.2% lost |
| `exp(-4 lead)` | 1.49 | 1.68 |
| `exp(-9 lead)`, as for the weight | 1.24 | 1.50 |
| The same, but only for what the knee and the cut spare | 1.41 | |
| `exp(-18 lead)` | 1.17 | 1.46 |
| **`exp(-25 lead)`, in full from 0.3% of loss** | 1.10, with 0.7% lost | 1.30, with 1.0% lost |

The condition on loss is needed because a report can come from an unrelated burst, as in a pipeline.

## Cost

A flow that hears such a report loses its floor while its buffer overflows.

## Test

`WideRings.TakeTurnsOnAShortBuffer`, `Law.TakesTheFloorFromAFlowThatLeads*` and `sharing/wide-rings-are-no-faster-than-fair`.

## Tried and failed

The attempts apply to a fast flow that loses four times more behind long queues than behind short ones, as `LossCause` could tell. Without that condition, `lossy-cable` had 71 late bursts for 5.
The rings ran for under 20 iterations on one or two seeds, which differ by 0.1. The mixes are 20 random sets of two to five jobs at 10 or 25 Gbit/s, on one to three trunks with 120 to 300 µs of buffer.

| Attempt | Rings of 12 | Rings of 24 | Late in the mixes, of 3,500 |
| --- | --- | --- | --- |
| `fair` | 1.65 | 1.71 | |
| None | 1.55 to 1.63 | 1.72 | 54 |
| The floor obeys the knee | 1.50 | 1.62 | 116 |
| And the cut for loss | 1.51 | 1.55 | |
| And has no factor for the path | 1.33 | | 131 |
| The knee, and a crowd's price that allows for the knee | | 1.62 | |
| No factor for the path, alone | 1.71 | | |
| The knee and the cut, with no fast level (`fast_level=0.00013`) | 1.17 | | |
| No floor at all | 1.04 | | |

A second search used rings of 6, which ran at 1.64, and 24 mixes with 50 late bursts.

| Attempt | Rings of 6 | Late in the mixes |
| --- | --- | --- |
| The fast level's addition shrinks with the buffer | 1.46 | 119 |
| Loss cuts a floor that by itself asks for the whole buffer | 1.51 | 93 |
| The path's factor comes later | 1.54 | 62 |
| A knee at 75% of the buffer | 1.55 | 60 |
| The floor stops growing at 1.4 | 1.65 | 55 |
