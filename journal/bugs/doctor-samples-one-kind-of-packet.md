# The doctor passed a path that harms only full or marked packets

## Found by

The tester of the operator's tools.

## How it showed

With 20% of large packets lost, loss was `ok` and the advice was a tiny `nic_rate`. With a quarter of the ports, or 30%
of packets, losing the acks' DSCP, the mark "arrived intact": `doctor/doctor-misses-loss-of-full-packets` and
`doctor-misses-dropped-acks`.

## Cause

Its probes were all small and plain. Marks and batches were tried on one port, until the first echo.

## Fix

`compare_packet_kinds` sends a plain, a full and a marked packet in turn from every working port, and the advice
compares their losses. A round waits for its answers, so it builds no queue. Batches are tried on every port.

## Cost

Up to 0.5 s more each way. A loss of one kind shows from 4 packets on, which is 0.2% only where the round trip is under
about 0.25 ms.

## Test

`test_path_that_harms_only_some_packets_of_one_kind` in `tests/system/hosts/test_doctor.py`, which failed before, and
`Advice.EachKindOfPacketIsComparedWithPlainOnes`. The quota of `test_one_direction_that_is_cut_midway` grew, since the
new probes' echoes used it up before the cut was due.

## Tried and failed

A round first waited only two of the small packets' round trips, so on a path of 5 Mbit/s the full packets filled the queue, and the
doctor reported its own losses (`doctor/doctor-blames-a-slow-path-for-its-own-losses`, from the tester of this change). The wait now
follows the slowest answer.
