# A late reply drew sixteen echoes

**Found by** the testers of the core.

**Symptom.** 62 ranks on one core never ended their first all-to-all. Another tester saw flows blame the acks' DSCP for random loss of 25%.

**Cause.** Each flow tried the mark at every doubling of a silence, and each second under loss. Each trial drew 16 echoes, and one trial in 900 gave a false verdict.

**Fix.** A frame draws four echoes, and more are asked for only while the plain ones get further ahead. The verdict needs a lead of 14, which a model reached in one trial of a million at 30% loss. An endpoint begins at most ten trials a second.

**Test.** `ASilence.DrawsFewEchoesToTryTheAcksMark`, `MarkedReplies.KeepTheirMarkAmongManyFlowsThatLosePackets`, and `network/trials-of-the-acks-mark-swamp-a-busy-host`.
