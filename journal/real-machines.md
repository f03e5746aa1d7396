# Turns and collectives between real machines

**The question.** With separate clocks and cores, on a network that we did not build and with time not slowed, do jobs take turns, and do collectives beat TCP?
One machine cannot answer it. Its namespaces share a clock, its links pass whole batches, and its queues are the ones that the law was tuned on. The only earlier run between
machines lost to Gloo by up to 4 times, which no run on one machine had shown. Four machines are the fewest on which a ring, a tree and an all-to-all differ, and that run had four.
