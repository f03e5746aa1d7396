# The audit blamed the transport for a link's delay

## Found by

The tester of the operator's tools: `lab/audit-blames-a-burst-for-a-links-delay`.

## How it showed

With a `degrade` that adds 30 ms to a link, every small burst broke promise 3, although its first bit could not arrive within the bound.

## Cause

The equal-share time counts rates, but neither delays nor the duplicates that a link makes.

## Fix

The figures keep their definitions. The verdict is `untested`, with a note, for a burst whose route's one-way
delay and duplicates would put even an ideal burst over the bound.

## Cost

A real miss on such a route is only a note.

## Test

`PathDelay.IsNotBlamedOnTheTransportButExcusesNothingElse` and `Duplicates.ThatHalveALink*`, which failed before.

## Tried and failed

Excusing every burst during such an event would hide a real miss. After a step of 5 ms, a lone job's next burst of 60 ms took 2.7 times
its share. The audit still calls that broken.

The script still fails, for a miss of the transport's own: the first burst after the delay has gone takes 2.5 times its share.
