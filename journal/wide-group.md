# One group of 1,024 ranks on 128 machines

**The question.** Does such a group join, reduce near its limit, and go on within 2 s of its `silence` after losing a machine under load?

One machine cannot answer it. With `bench/collective/spread_group` in 128 namespaces on 12 cores, every answer was right, but the join took 7.7 s, a 4 MB all-reduce 3.7 s, and
going on after a cut link 14.8 s. With 16 namespaces the last took 0.5 s. At 85 ranks for each core these times may only measure the queue for a core, or they may hide work that grows
with the group. The question names the number of machines. Each gets 2 cores, the fewest that leave one for its tunnels.
