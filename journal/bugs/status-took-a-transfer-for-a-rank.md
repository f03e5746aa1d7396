# `status` took a transfer for a rank

**Found by** the tester of the operator's tools.

**Symptom.** Under Slurm, a healthy `send --every 60s` was called hung. An upload in the background made a failed job count as ended.

**Cause.** `send` and `recv` inherited the launcher's rank, and any sending of a process without groups counted as the job's recovery.

**Fix.** They take no rank, and the sending of a process without one does not count in a job with ranks.

**Test.** `status/paced-transfer-under-slurm-is-called-hung` and `status/upload-under-way-hides-a-failed-job`.
