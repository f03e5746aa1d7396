#!/bin/bash
# B1, S7 and O9: a receiver's state is restored from an earlier run of the job, which carried other bytes, and it resumes at its
# application's own cursor. Its history keeps the earlier run's commits, and Inbox::replayed_place() reports them as places
# on the way to that cursor. So a sender that has lost its state fails with `diverged` for the right bytes, and its flush of
# the earlier run's bytes succeeds, although the receiver holds none of them. In the control nothing is restored.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
def run_job(data, steps):
    one, two = Worker(A, "s"), Worker(B, "r")
    sender, receiver = one.sender(B, timeout=3, **DURABLE), two.receiver(**DURABLE)
    receiver.start("drain")
    for _ in range(steps):
        require(sender.send(data=data) and sender.flush())
    cursor = receiver.committed()
    one.kill()
    two.kill()
    return cursor


def rerun(data):
    wipe("s")
    one, two = Worker(A, "s"), Worker(B, "r")
    two.receiver(resume_from=cursor, **DURABLE).start("drain")
    sender = one.sender(B, resume_from=START, timeout=3, **DURABLE)
    result = attempt(lambda: sender.send(data=data, times=5) and sender.flush())
    one.kill()
    two.kill()
    return result


run_job(b"old", 5)
shutil.move("r", "backup")
wipe("s")
cursor = run_job(b"new", 20)
if not CONTROL:
    wipe("r")
    shutil.move("backup", "r")
right, wrong = rerun(b"new"), rerun(b"old")
verdict(right == "diverged" or wrong is True, f"a flush of the right bytes: {right}. Of other bytes: {wrong}")
PY
