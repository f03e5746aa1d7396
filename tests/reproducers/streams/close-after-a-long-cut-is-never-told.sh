#!/bin/bash
# S16: closing early aborts an ephemeral stream at both ends. The link is cut for 11 s, well within the timeout, so the
# receiving endpoint forgets the session. Inbox::~Inbox() aborts only while it has a session, so a receiver that closes
# then leaves no last words. After the repair its sender waits out the timeout, and fails with `peer_silent`, though the
# endpoint answers. In the control the cut lasts 2 s.
exec "$(dirname "$0")/../lib/workers" <<'PY'
one, two = Worker(A), Worker(B)
sender, receiver = one.sender(B, timeout=20), two.receiver(timeout=20)
sender.send(data=b"step")
receiver.receive()
drop(one_way(A, B), one_way(B, A))
sleep(2 if CONTROL else 11)
receiver.close()
drop()
repaired = now()
result = attempt(sender.flush, wait=30)
verdict(result != "aborted", f"the flush ended with {result}, {now() - repaired:.1f} s after the repair")
PY
