# The trial

**Question for real machines.** On one machine, the hosts share their clock, their cores and their kernel, and the path is one that we emulate. Does `taketurns trial` meet by name
between separate machines, find a cap that it was not told, end in three minutes, and report what the earlier scripts found there: that release 0.5 loses to TCP, and that the new law does not?
Four machines are the fewest that repeat [those runs](real-machines.md).
