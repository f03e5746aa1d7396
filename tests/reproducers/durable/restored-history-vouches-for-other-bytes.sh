#!/bin/bash
# B1, S7 and O9: a sender's state is restored from an earlier run of the job, which carried other bytes. The sender resumes
# at its own saved cursor, one message beyond that state, so its history joins the two runs with no gap in the numbers.
# The receiver takes that for one run. A rerun with the earlier run's bytes then has its flush succeed, although the
# receiver holds none of them. In the control nothing is restored.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
def run_job(data, steps):
    one, two = Worker(A, "s"), Worker(B, "r")
    sender, receiver = one.sender(B, timeout=3, **DURABLE), two.receiver(**DURABLE)
    receiver.start("drain")
    require(sender.send(data=data, times=steps) and sender.flush())
    cursor = sender.queued()
    one.kill()
    return two, receiver, cursor


run_job(b"old", 5)[0].kill()
shutil.move("s", "backup")
wipe("r")
_, receiver, cursor = run_job(b"new", 6)
if not CONTROL:
    wipe("s")
    shutil.move("backup", "s")
one = Worker(A, "s")
sender = one.sender(B, resume_from=cursor, timeout=3, checks_source=1, **DURABLE)
require(sender.send(data=b"new", times=2) and sender.flush())
one.kill()
sender = Worker(A, "s").sender(B, resume_from=START, timeout=3, **DURABLE)
result = attempt(lambda: sender.send(data=b"old", times=5) and sender.flush())
verdict(result is True, f"the flush of 5 times 'old': {result}. The receiver has {receiver.texts()}")
PY
