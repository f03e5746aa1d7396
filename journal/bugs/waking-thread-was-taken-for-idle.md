# A thread that was being woken was taken for idle

## Found by

The full CI.

## How it showed

`IdleThreads.AreNotThoseThatWakeEachOther` failed once, at one of its thousands of looks.

## Cause

Probably a wake-up that waits for another core: the thread still shows its futex call, and has used no CPU time. Two
looks in quick succession then find both of two busy threads asleep. It was not traced in the kernel.

## Fix

Threads are idle only after all looks for 80 ms have found them so.

## Cost

A verdict that rests on idle threads can come one look later.

## Test

That test, unchanged. Nothing forces the race.

## Tried and failed

Nothing.
