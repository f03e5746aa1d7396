# The doctor blamed the path for a pause of either doctor

## Found by

The tester of the operator's tools.

## How it showed

After a pause of 0.3 s in its load it advised 484 Kbit/s for a path of 200 Mbit/s. After a pause of its peer it said
that no port works, and left: `doctor/doctor-takes-its-own-pause-for-a-slow-path` and
`doctor-takes-a-paused-peer-for-a-firewall`.

## Cause

The rate counted the gap in sending. The survey took 2 s without an answer for dead ports, without asking whether the
peer was there, and the listener left before its report was fetched.

## Fix

A spell with a gap of over 21 ms is repeated, up to three times, and otherwise gives no rate. The survey concludes from
silence only while the peer is heard, and is repeated once if an answer took over 200 ms. The listener stays until it
has sent its last piece.

## Cost

Up to 0.75 s more load on a host that keeps losing its core.

## Test

`Advice.ALoadThatWasInterruptedGivesNoRate`, and `doctor.doctor-takes-a-paused-peer-for-a-firewall`, which failed
before.

## Tried and failed

Nothing.
