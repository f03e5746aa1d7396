#!/bin/bash
# S9, S10, S4: a closed stream's endpoint repeats the news that the end is acknowledged until the timeout. The link from a durable
# sender is cut for 11 s, well within the timeout, as its receiver commits the end. The sender gives up at its call's deadline, closes
# the stream and stays up. Outbox::last_words() has only a Progress for the old binding, which means nothing once the receiver has
# forgotten the session. So the receiver's commit fails with `peer_silent`, long after the repair. In the control the cut lasts 4 s.
exec "$(dirname "$0")/../lib/workers" <<'PY'
receiver = Worker(B, "r").receiver(**DURABLE, timeout=20)
sender = Worker(A, "s").sender(B, **DURABLE, timeout=20)
require(sender.send(data=b"all of it"))
finish = sender.start("finish", wait=3)
end = [receiver.receive(), receiver.receive()][-1].end
drop(one_way(A, B))
cut = now()
commit = receiver.start("commit", place=end, wait=30)
require(attempt(finish.result) == "deadline" and sender.acknowledged().ended)
sender.close()
sleep(cut + (4 if CONTROL else 11) - now())
drop()
repaired = now()
result = attempt(commit.result) or "success"
verdict(result != "success", f"the receiver's commit ended with {result}, {now() - repaired:.1f} s after the repair")
PY
