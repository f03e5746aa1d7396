# A killed applicant held `grow` for the whole silence

## Found by

The tester of the core.

## How it showed

An applicant was killed just before `grow`, and the job stood still for `silence` (`membership/killed-applicant-holds-grow-for-the-silence`).

## Cause

An applicant has no TCP connection until it is welcomed, and a refused packet is no proof of a death.

## Fix

A member that it had asked gives it up once it has been silent for 0.8 s, has not taken its welcome, and its port refuses that. It has no vote or state yet, so a wrong guess costs it only another `join`.

## Cost

An applicant that is alive, but cut off for 0.8 s by a firewall that rejects its packets, has to `join` again.

## Test

`Grow.ApplicantsThatHaveJustBeenKilledCostSecondsAndAPausedOneStays`.
