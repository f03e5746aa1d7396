#!/bin/bash
# S9, S10, S11: an ephemeral receiver commits the end during a cut of 11 s, well within the timeout, closes the stream and stays up. Only
# the session's slot remembers that commit, and the session is forgotten after 10 s. So the sender's finish fails with `peer_silent`,
# long after the repair, though the endpoint answers and all was committed. In the control the cut lasts 4 s.
exec "$(dirname "$0")/../lib/workers" <<'PY'
receiver = Worker(B).receiver(timeout=20)
sender = Worker(A).sender(B, timeout=20)
require(sender.send(data=b"all of it"))
finish = sender.start("finish", wait=30)
end = [receiver.receive(), receiver.receive()][-1].end
drop(one_way(A, B), one_way(B, A))
receiver.start_commit(place=end)
receiver.close()
sleep(4 if CONTROL else 11)
drop()
repaired = now()
result = attempt(finish.result)
verdict(result is not True, f"the sender's finish ended with {result}, {now() - repaired:.1f} s after the repair")
PY
