# A receiver that was often off its core starved its sender

## Found by

The tester of timing.

## How it showed

Beside a neighbour, most bursts took 1.65 to 2.2 times their share (`sharing/busy-receiver-starves-its-sender`).

## Cause

A contended flow's window covered only the latest round trip, so it had its share only while the receiver ran.

## Fix

Once replies have been over 1 ms late, such a flow keeps its pace for up to a queue budget without one.

## Cost

On busy hosts a flow sends blind for longer, though no faster.

## Test

`BusyHost.AJobKeepsItsShareThoughItsReceiverSeldomRuns`.

## Tried and failed

Widening the window outside the law also widened that of the simulated TCP.
