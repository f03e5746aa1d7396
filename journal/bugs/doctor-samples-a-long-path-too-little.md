# The doctor sampled a long path too little

## Found by

The tester of the operator's tools: `doctor/doctor-misses-loss-of-full-packets-on-a-longer-path`.

## How it showed

With a round trip of 4 ms and 2% of full packets lost, it said `ok`.

## Cause

It sent one full packet in each round trip for 0.5 s, and overlooked three losses however few it had sent. Marked packets were sampled alike.

## Fix

Several rounds may be on their way. Their number grows by one in each round trip, and falls when the full packets meet a queue. If any is lost, 2 s with one round at a time decide. Two losses count if they are over 0.2% of the sample, and one is a note.

## Cost

A long path gets up to 5,000 full packets a second, and a lossy one takes 2 s more each way. The least loss that shows still grows with the round trip.

## Test

`*FewFullPackets*` in tests/unit/doctor/advice_test.cpp and the script, which both failed before.

## Tried and failed

Without the slow second sample, a policer of 10 to 30 Mbit/s passed for a lossy path. The same tester showed that:
`doctor/doctor-overflows-a-policer-with-its-full-packets`. Counting two lost marked packets too blamed the DSCP for random loss
(`doctor/doctor-blames-the-dscp-for-random-loss`, by the tester of this change). Marked losses are now weighed against the probes' too.

That left a loss of 0.5% on a round trip of 10 ms as only a note (`doctor/doctor-misses-light-loss-of-full-packets-on-a-long-path`), since one round at a time gives 200 packets in 2 s.
A light loss is now confirmed at half the first sample's pace instead, evenly spaced and for up to 5 s. A policer passes that, since it passed more before. Only a loss of over 5% still gets one round at a time.
The first sample lasts 200 round trips, up to 5 s. The script now sees 10 losses in 2,048 packets, and the policers of 10 to 30 Mbit/s still pass.
