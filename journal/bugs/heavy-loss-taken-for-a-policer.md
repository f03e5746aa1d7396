# Heavy random loss was taken for a policer

## Found by

The tester of timing.

## How it showed

At 25% loss, bursts took 2.2 to 2.9 times what the link could deliver
(`timing/heavy-random-loss-is-taken-for-a-policer`).

## Cause

Any loss over 13% confirmed a policer, although it did not fall when the flow slowed down.

## Fix

If two spans in a row lose about as much at half the rate, the loss is a cable's, and only loss beyond it counts. The
scenario went from 11 bursts over the bound to none, and has about 1 in 250 on other seeds.

## Cost

None was seen. [The bound](../bound.md) has the figures of these fixes together.

## Test

`Policed.TakesHeavyLossThatSlowingDownDoesNotCureForACables`.

## Tried and failed

At first a span still counted deliveries during the 5 ms after a cut, in which loss is ignored. At 4 Gbit/s every other
span then looked clean.
