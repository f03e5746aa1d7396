#!/bin/bash
# B1, S7 and O9: a receiver's whole state folder is backed up while it runs, so a commit comes between the copies of its
# files. The backup is restored in a later run with other bytes, and the application resumes at its own cursor. For a
# sender that has lost its state, the right bytes must not diverge, and a flush of the earlier run's bytes must fail. In
# the control no commit comes between the copies. A stream has one state file, so its backup cannot be torn.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
def start_job(**receiver_options):
    one, two = Worker(A, "s"), Worker(B, "r")
    receiver = two.receiver(**receiver_options, **DURABLE)
    receiver.start("drain")
    return one.sender(B, timeout=3, **DURABLE), receiver


def steps(data, count):
    return attempt(lambda: sender.send(data=data, times=count) and sender.flush())


def end_job():
    sender.worker.kill()
    receiver.worker.kill()
    wipe("s")


sender, receiver = start_job()
require(steps(b"old", 5) is True)
shell("cp -r r backup")
require(CONTROL or steps(b"old", 1) is True)
shell("cp r/*.receiver backup")
end_job()
wipe("r")

sender, receiver = start_job()
require(steps(b"new", 20) is True)
cursor = receiver.committed()
end_job()
shell("rm -r r; mv backup r")

results = {}
for data in b"new", b"old":
    sender, receiver = start_job(resume_from=cursor)
    results[data] = steps(data, 5)
    end_job()
verdict(results[b"new"] == "diverged" or results[b"old"] is True, f"the flushes of each run's bytes: {results}")
PY
