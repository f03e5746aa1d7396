#!/bin/bash
# S16: one end aborts an ephemeral stream while the network loses packets for a moment. Its next attempt under that name
# gives up too, and a third is opened. The other end should fail with `aborted` and the reason, but is told that its peer
# has restarted. The second stream never met the peer, yet its own last words replace those of the first
# (ClosedSenders::add, and Inbox::predecessor_, which goes with its Inbox). CONTROL=1 leaves the second attempt out.
exec "$(dirname "$0")/../lib/workers" <<'PY'
one, two = Worker(A), Worker(B)
codes = {}
for role in ("sender", "receiver"):
    opens = {"sender": lambda: one.sender(B, role), "receiver": lambda: two.receiver(role)}
    ends = {each: opens[each]() for each in opens}
    require(until(lambda: all(end.status().state == "flowing" for end in ends.values())))
    drop(one_way(A, B), one_way(B, A))
    aborting = ends.pop(role)
    for _ in range(1 if CONTROL else 2):
        aborting.abort()
        aborting.close()
        aborting = opens[role]()
    sleep(0.05)
    drop()
    (other,) = ends.values()
    codes[role] = until(lambda: other.status().code)
verdict(set(codes.values()) != {"aborted"}, f"what the peer learned of an abort by each end: {codes}")
PY
