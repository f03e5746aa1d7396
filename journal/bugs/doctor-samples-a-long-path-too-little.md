# The doctor sampled a long path too little

## Found by

The tester of the operator's tools: `tools/doctor-misses-loss-of-full-packets-on-a-longer-path`.

## How it showed

With a round trip of 4 ms and 2% of full packets lost, it said `ok`.

## Cause

It sent one full packet in each round trip for 0.5 s, and overlooked three losses however few it had sent. Marked packets were sampled alike.

## Fix

Several rounds may be on their way. Their number grows by one in each round trip, and falls when the full packets meet a queue. Two losses count if they are over 0.2% of the sample, and one is a note.

## Cost

A long path now gets as many packets as a short one, at up to 5,000 full packets a second. Beyond about 20 ms the sample is still too small to show 0.2%.

## Test

`*FewFullPackets*` in tests/doctor/advice_test.cpp and the script, which both failed before.

## Tried and failed

Nothing.
