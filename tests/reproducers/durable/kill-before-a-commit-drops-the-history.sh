#!/bin/bash
# S6 and O9: a receiver saves its cursor and then commits, as the manual says, and its job is killed between the two. The sender
# returns with an empty disk, and repeats and flushes its steps. The receiver drops its commits, since the sender is not
# its last one. So the first flush fails with `aborted`, at this and every later try, although it is at one of the last
# 8,192 commits. In the control the kill comes after the commit.
exec "$(dirname "$0")/../lib/workers" <<'PY'
accept_new_peers()
one, two = Worker(A, "s"), Worker(B, "r")
sender, receiver = one.sender(B, **DURABLE), two.receiver(**DURABLE)
for step in range(10):
    sender.send(data=b"step")
    cursor = receiver.receive().end
    if step < 9 or CONTROL:
        receiver.commit(place=cursor)
one.kill()
two.kill()
wipe("s")
Worker(B, "r").receiver(resume_from=cursor, **DURABLE).start("drain")
sender = Worker(A, "s").sender(B, timeout=3, **DURABLE)
result = attempt(lambda: all(sender.send(data=b"step") and sender.flush() for _ in range(12)))
verdict(result is not True, f"the rerun's flushes: {result}")
PY
