# Wide rings on a short buffer are no faster than under `fair`

**Still open.**

## Found by

The tester of sharing, in the simulator.

## How it showed

Four rings of 24 at 25 Gbit/s with 200 µs of buffer run at 1.72, against 1.71 under `fair`.

## Cause

The knee and the cut for loss lower the weights, and spare the floors. Nearly all flows then rest on their floors, which hardly depend on progress.
The allowed noise and the fast level take 110 µs of the buffer, so two flows are already beyond the knee.

## Fix

None. A floor that obeys the knee helps the rings, but doubles the late bursts of unlike jobs.

## Cost

None, since nothing has changed.

## Test

`sharing/wide-rings-are-no-faster-than-fair`, which is expected to fail.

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

Two ideas are untried. The fast level could shrink where the buffer overflows. And only a flow that leads its job could lose its floor there, which would leave jobs of one flow as they are.
