# Closed streams flooded an absent host

**Found by** the testers of limits.

**Symptom.** After 40,000 streams to a vanished host were closed, it was sent 40,000 packets a second, and a healthy stream took five times as long.

**Cause.** The last words of all closed streams were repeated together every 200 ms, and each packet drew two path probes.

**Fix.** A silent peer gets those of 16 streams in each round, by turns. Path probes have an interval of their own.

**Test.** `AbsentPeers.AreNotFloodedWithTheLastWordsOfClosedStreams`, and `network/closed-streams-flood-an-absent-host`.
