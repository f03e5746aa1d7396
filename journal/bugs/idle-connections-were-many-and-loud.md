# Idle connections were many, and probed each second

**Found by** the testers of limits.

**Symptom.** An idle rank of 50 was sent 119 packets a second, and twice that after a slow join.

**Cause.** Both ends probed every connection each second. A slow signed dial got a plain one beside it, both ends dialled, and no spare was ever closed.

**Fix.** Both ends keep the same one of the connections that were made together. Only those with closely watched peers are probed every 2 s, and the rest every 20 s. The rank is now sent 9.3 packets a second. Connections through NAT or a proxy are all kept.

The cost: a cut of 35 s, in place of 39 s, can break a connection that is seldom probed. It is then dialled again.

**Test.** `Witness.KeepsOneOfTwoCrossedConnectionsAndProbesItSeldom`, and `network/slow-join-leaves-spare-connections-for-good`.
