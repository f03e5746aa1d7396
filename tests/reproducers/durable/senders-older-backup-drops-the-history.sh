#!/bin/bash
# S6 and O9: a sender runs once with an empty disk, and then gets its backup back. The receiver, whose state is never touched, is
# killed between its save and its commit. The receiver takes acknowledged bytes under another identity as proof that its
# own state is old, and drops its commits. So the rerun's first flush fails. In the control the kill comes after the
# commit.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
def run_job(steps, resume_from, commits_last):
    one, two = Worker(A, "s"), Worker(B, "r")
    sender, receiver = one.sender(B, resume_from=resume_from, **DURABLE), two.receiver(**DURABLE)
    for step in range(steps):
        sender.send(data=b"step")
        cursor = receiver.receive().end
        if step < steps - 1 or commits_last:
            receiver.commit(place=cursor)
            require(sender.flush())
    one.kill()
    two.kill()
    return cursor


cursor = run_job(5, START, True)
shutil.move("s", "backup")
cursor = run_job(5, cursor, CONTROL)
wipe("s")
shutil.move("backup", "s")
Worker(B, "r").receiver(resume_from=cursor, **DURABLE).start("drain")
sender = Worker(A, "s").sender(B, timeout=3, resume_from=START, **DURABLE)
result = attempt(lambda: all(sender.send(data=b"step") and sender.flush() for _ in range(12)))
verdict(result is not True, f"the rerun's flushes: {result}")
PY
