# One flow of an incast stood still for most of the burst

## Found by

The tests of the bound.

## How it showed

In 1 or 2 of 100 simulated incasts from 100 workers, the burst took 1.5 to 1.6 times its share.

## Cause

A flow lost its window and its first probe. With more data waiting, its timeout was the round trip's bound, which was
then about 2.7 ms on a buffer of 150 µs.

## Fix

That timeout is capped at twice the queue budget and the empty round trip. The worst of 100 seeds is now 1.3.

## Cost

Behind a buffer of over twice the budget, a few probes are sent early.

## Test

`Bound.HoldsForEveryBurst/IncastFrom100On150us`, which showed it on one of its 20 seeds.

## Tried and failed

Leaving the ack delay out of the second probe's timeout changed nothing.
