#!/bin/bash
# S9, S10, S4. The link from a durable sender is cut for 1.5 s just as its receiver commits the end. The sender finishes and
# stays up with its stream open. The receiver's commit fails with peer_silent at its timeout of 6 s, long after the repair,
# and so does every later run of the receiver. CONTROL=1 cuts for 0.5 s.
exec "$(dirname "$0")/../lib/workers" <<'PY'
target = Worker(B, "r")
receiver = target.receiver(**DURABLE, timeout=6)
sender = Worker(A, "s").sender(B, **DURABLE, timeout=6)
require(sender.send(data=b"all of it"))
finish = sender.start("finish", wait=20)
end = [receiver.receive(), receiver.receive()][-1].end
drop(one_way(A, B))
commit = receiver.start("commit", place=end, wait=20)
sleep(0.5 if CONTROL else 1.5)
drop()
finished, first = attempt(finish.result), attempt(commit.result) or "success"
target.kill()
again = attempt(Worker(B, "r").receiver(**DURABLE, timeout=3).commit, place=end) or "success"
verdict(first != "success", f"the sender's finish: {finished}; the receiver's commit: {first}, and after a restart: {again}")
PY
