#!/bin/bash
# B1, S7 and O9: a backup of an earlier run, which carried other bytes, is copied over a receiver's state folder, and the application
# resumes at its own cursor. The right bytes must not diverge. Once the sender has lost its state, its flush of the earlier run's bytes
# must fail. In the control the folder is emptied before the copy.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
def run_job(data, steps):
    one, two = Worker(A, "s"), Worker(B, "r")
    sender, receiver = one.sender(B, **DURABLE), two.receiver(**DURABLE)
    receiver.start("drain")
    for _ in range(steps):
        require(sender.send(data=data) and sender.flush())
    cursor = receiver.committed()
    one.kill()
    two.kill()
    return cursor


def rerun(data):
    one, two = Worker(A, "s"), Worker(B, "r")
    two.receiver(resume_from=cursor, **DURABLE).start("drain")
    sender = one.sender(B, resume_from=START, timeout=3, **DURABLE)
    result = attempt(lambda: sender.send(data=data, times=5) and sender.flush())
    one.kill()
    two.kill()
    wipe("s")
    return result


run_job(b"old", 10)
shell("mkdir backup; cp r/*.receiver backup; rm -r r s")
cursor = run_job(b"new", 20)
if CONTROL:
    shell("rm r/*")
shell("cp backup/* r")
right, wrong = rerun(b"new"), rerun(b"old")
verdict(right == "diverged" or wrong is True, f"a flush of the right bytes: {right}. Of other bytes: {wrong}")
PY
