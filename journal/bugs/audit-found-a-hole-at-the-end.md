# The audit found a hole at the end of a healthy run

## Found by

The tester of the operator's tools.

## How it showed

At 7 of 40 durations, a lone job with short bursts got "nothing from 2.000 s to 2.000 s", and promise 3 was called broken.

## Cause

The time allowed for the iteration that the stop cuts short left out the buffer, the barrier and the route's delay, which every other iteration is allowed.

## Fix

It gets the same allowance, under the events that it can have lasted into. Of 450 generated runs with short bursts, 48 had this false fault before, and none after.

## Cost

A job that stops early goes unnoticed for two more buffer times, plus ten times its route's delay.

## Test

`lab/audit-finds-a-hole-at-the-end-of-a-healthy-run.py`.

## Tried and failed

The allowance of the job's last whole burst. The tester of the change showed that this hid a job's early stop after a slowed link: `lab/audit-misses-an-early-stop-after-a-slowed-link.py`.
An allowance for no event brought the false fault back under a lasting delay: `lab/audit-finds-a-hole-at-the-end-of-a-delayed-run.py`.
Taking a short event's rate for the whole iteration hid an early stop too (`lab/audit-misses-an-early-stop-before-a-slowed-link.py`), and one delay was too little for
the barrier (`lab/audit-finds-a-hole-after-a-barrier-on-a-long-delay.py`).
