# The doctor reported its own losses on a very slow path

## Found by

The tester of the operator's tools: `doctor/doctor-blames-a-slow-link-for-its-own-probes`.

## How it showed

At 256 kbit/s it reported 1,304 of 2,048 probes lost "without any load", and 561 ms of jitter, and gave no rate.

## Cause

The survey of ports sends a probe every 200 µs whatever comes back, which is about 3 Mbit/s.

## Fix

If the last answers stood in a queue, the survey is repeated once, at half the rate at which they came. The same path now shows no loss,
40 µs of jitter and 244 kbit/s.

## Cost

The doctor takes 50 s at 256 kbit/s, where it took 31 s. A queue of other traffic costs about a second each way.

## Test

`doctor.doctor-overloads-a-very-slow-path`, which failed before.

## Tried and failed

Nothing. Probes go no slower than one in 10 ms, so the doctor still overloads a slow enough path. It was right at 96 and 64 kbit/s, after 75 and 99 s, and had no report after 220 s at 32 kbit/s.
