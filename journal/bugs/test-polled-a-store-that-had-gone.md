# A test polled a store that had gone

**Found by** CI. A study then saw it in 36 runs of 120 on a busy machine.

**Symptom.** `test_reconfiguring_replaces_a_dead_rank` failed with a closed connection.

**Cause.** The test was wrong. Its ranks passed notes through PyTorch's store, whose host, rank 0, could exit while another rank still polled.

**Fix.** All tests' notes are files in a folder that the harness keeps until every rank has ended. The store stays with rank 0, since other tests kill it on purpose.

A review found that this had loosened one test. The store's notes vanished at each shrink, and `abort_within_each_call` reused its names, so no abort met a running call any more. Its notes now name their round.

**Test.** That test, unchanged.
