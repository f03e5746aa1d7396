# A better reading looked like a step of the clock

## Found by

CI, where `EventLoop.ReadsAnOverdueBacklog*` failed once under the thread sanitizer.

## How it showed

A pass read only 64 of 200 overdue datagrams.

## Cause

By reading: a socket's first comparison of the clocks had taken over 2 µs. The next one was more exact, and passed for a step of the wall clock, so the stamps of all waiting datagrams were distrusted.

## Fix

Only a reading that the last one's whole interval cannot explain is a step.
The failure was never reproduced. The kernel may instead have begun late to stamp packets, so the test now waits for a stamp.

## Test

`ArrivalClock.TakesABetterReadingForNoStep`

## Cost

None.
