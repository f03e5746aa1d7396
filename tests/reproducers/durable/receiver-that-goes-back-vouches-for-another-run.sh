#!/bin/bash
# B1, S7 and O9: a seekable receiver's whole state folder is restored from an earlier and longer run, which carried other bytes. It
# resumes at its application's cursor, which lies before that run's last commit. The receiver gives no verdict on such a
# cursor, although the arrivals hold another digest for that very message. So a sender that has lost its state fails
# with `diverged` for the right bytes, and its flush of the earlier run's bytes succeeds. In the control nothing is
# restored.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
def run_job(data, steps):
    one, two = Worker(A, "s"), Worker(B, "r")
    sender, receiver = one.sender(B, **DURABLE), two.receiver(**SEEKABLE)
    receiver.start("drain")
    for _ in range(steps):
        require(sender.send(data=data) and sender.flush())
    cursor = receiver.committed()
    one.kill()
    two.kill()
    wipe("s")
    return cursor


def rerun(data):
    one, two = Worker(A, "s"), Worker(B, "r")
    two.receiver(resume_from=cursor, **SEEKABLE).start("drain")
    sender = one.sender(B, timeout=3, **DURABLE)
    result = attempt(lambda: sender.send(data=data, times=5) and sender.flush())
    one.kill()
    two.kill()
    wipe("s")
    return result


run_job(b"old", 20)
shutil.move("r", "backup")
cursor = run_job(b"new", 10)
if not CONTROL:
    wipe("r")
    shutil.move("backup", "r")
right, wrong = rerun(b"new"), rerun(b"old")
verdict(right == "diverged" or wrong is True, f"a flush of the right bytes: {right}. Of other bytes: {wrong}")
PY
