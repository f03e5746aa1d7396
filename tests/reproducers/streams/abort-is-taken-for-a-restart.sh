#!/bin/bash
# S16: one end aborts an ephemeral stream, closes it, and opens the name again for its next attempt. The network loses
# packets for a moment. The other end should fail with `aborted` and the reason, but is told that its peer has restarted.
# Opening drops the closed stream's last words (OutboundFlow::add and Inbox::Inbox call forget()), and Inbox::admit()
# then sees only another incarnation. CONTROL=1 does not open the name again.
exec "$(dirname "$0")/../lib/workers" <<'PY'
one, two = Worker(A), Worker(B)
codes = {}
for role in ("sender", "receiver"):
    opens = {"sender": lambda: one.sender(B, role), "receiver": lambda: two.receiver(role)}
    ends = {each: opens[each]() for each in opens}
    require(until(lambda: all(end.status().state == "flowing" for end in ends.values())))
    drop(one_way(A, B), one_way(B, A))
    aborting = ends.pop(role)
    aborting.abort()
    aborting.close()
    if not CONTROL:
        opens[role]()
    sleep(0.05)
    drop()
    (other,) = ends.values()
    codes[role] = until(lambda: other.status().code)
verdict(set(codes.values()) != {"aborted"}, f"what the peer learned of an abort by each end: {codes}")
PY
