# A lone job's short bursts grew twice as slow

## Found by

The tester of the operator's tools.

## How it showed

With bursts and compute both shorter than the round trip, a job's bursts went from 22 to 45 ms within 25 iterations on an empty link, all over the bound. Release 0.2 does the same.

## Cause

The flow never paused, so its measurements of its rate spanned the gaps between bursts. Each counted as a measurement of the path, which let the recent rate decay toward the job's mean rate.

## Fix

Only a measurement that lies within one burst lets the rate decay. In 300 generated cases of one to three jobs with bursts of 1 to 300 KB and compute of 0.5 to 30 ms, late bursts fell from 2,742 to 342, and the mean slowdown from 4.77 to 4.09.

## Cost

One of those cases had 5 late bursts in place of 3, and one was 7% slower.

## Test

`Peak.IsKeptThroughShortBurstsWithNoPauseBetweenThem`, and `sharing/lone-jobs-short-bursts-grow-twice-as-slow.py` on real processes.

## Tried and failed

Nothing.
