# A better reading looked like a step of the clock

## Found by

CI, where `EventLoop.ReadsAnOverdueBacklog*` failed once under the thread sanitizer.

## How it showed

A pass read only 64 of 200 overdue datagrams.

## Cause

A socket's first comparison of the clocks had taken over 2 µs. The next one was more exact, and passed for a step of the wall clock, so the stamps of all waiting datagrams were distrusted.

## Fix

Only a reading that the last one's whole interval cannot explain is a step.
The kernel may also begin late to stamp packets, so the test now waits for a stamp.

The cause was confirmed later, under the thread sanitizer on loaded cores. The old rule failed in the same way in 1 of 1,711 fresh processes, and the new one in none of 1,719.
With the first reading held up for 100 µs, the old rule failed 20 of 20 runs, and the new one none. Repeats within one process never showed it.
Run the test in a network of its own, as CTest does: on a shared loopback, other processes' packets once added to its count.

## Test

`ArrivalClock.TakesABetterReadingForNoStep`

## Cost

None.
