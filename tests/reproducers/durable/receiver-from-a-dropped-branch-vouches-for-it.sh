#!/bin/bash
# B1, S7 and O9: a job is rolled back to a checkpoint with its state folders, and goes on with other bytes. Later only the receiver's
# state is restored, from the branch that was dropped, and it resumes at its application's cursor. The sender has the
# same identity and no more acknowledged, so the receiver keeps that branch's commits. A rerun with the right bytes
# fails with `diverged`, and a flush of the dropped ones succeeds. In the control the receiver keeps its state.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
def run_job(data, steps):
    """It is killed before the last step's commit."""
    one, two = Worker(A, "s"), Worker(B, "r")
    sender, receiver = one.sender(B, **DURABLE), two.receiver(**DURABLE)
    for step in range(steps):
        sender.send(data=data)
        cursor = receiver.receive().end
        if step < steps - 1:
            receiver.commit(place=cursor)
    one.kill()
    two.kill()
    return cursor


def rerun(data):
    one, two = Worker(A, "s"), Worker(B, "r")
    two.receiver(resume_from=cursor, **DURABLE).start("drain")
    sender = one.sender(B, resume_from=START, timeout=3, **DURABLE)
    result = attempt(lambda: sender.send(data=b"one") and sender.send(data=data, times=3) and sender.flush())
    one.kill()
    two.kill()
    wipe("s")
    return result


run_job(b"one", 2)
shell("cp -a s s0; cp -a r r0")
run_job(b"old", 5)
shell("rm -r s; mv r dropped; mv s0 s; mv r0 r")
cursor = run_job(b"new", 5)
if not CONTROL:
    shell("rm -r r; mv dropped r")
right, wrong = rerun(b"new"), rerun(b"old")
verdict(right == "diverged" or wrong is True, f"a flush of the right bytes: {right}. Of the dropped ones: {wrong}")
PY
