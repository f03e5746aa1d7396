# `status` merged separate jobs

**Found by** the tester of the operator's tools.

**Symptom.** Two jobs on the same loopback addresses of two hosts showed as one, and the healthy one as hung. Two jobs that streamed to one server showed as that server, also after one had died.

**Cause.** A group's id has only its name and addresses, and any flow joined its two ends.

**Fix.** An id joins only processes of one stated name. A flow does not join a job with groups to a process of another stated name without any. Jobs without names can still merge.

**Test.** `status/status-merges-jobs-with-like-addresses` and `status/status-merges-the-clients-of-one-server`.
