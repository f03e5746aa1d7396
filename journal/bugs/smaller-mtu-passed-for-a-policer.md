# A smaller MTU passed for a policer

## Found by

A tester who played the faults of earlier releases again.

## How it showed

A path of 40 ms began to drop packets of over 1,400 bytes. A burst of 0.1 s then took 1.7 s, against 0.5 s in release 0.5.

## Cause

The law forgot the policer when the packets shrank. But it kept its rate of 1 Mbit/s and its cut, and it went on counting the losses of the larger packets, which made a new policer.

## Fix

Packets that shrink after eight losses in a row, without a queue, end an outage. The flow opens again at its usual rate. In the simulator the burst takes 0.58 s.
If 1,280 bytes do not pass either, it takes 1.8 s for 3.2, nearly all of it in the search for the size.

## Test

`SmallerMtu.*` and `sharing/dropped-large-packets-pass-for-a-policer`.
