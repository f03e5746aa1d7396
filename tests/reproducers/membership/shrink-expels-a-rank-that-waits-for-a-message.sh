#!/bin/bash
# M3. Rank 3 of four is killed, and ranks 0 and 2, which learn of that by other means, shrink. Rank 1 then waits for a message
# from rank 0, which takes no further calls. A collective would fail at once, but the receive waits, so the change stands still
# for `timeout` and excludes a healthy rank. CONTROL=1 aborts the group before the change.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
def rank(me, members):
    group = join(me, members, timeout=6)
    group.barrier()
    put(f"joined{me}")
    get("killed")
    time.sleep(2 + (me == 1))
    if me == 1:
        attempt(lambda: group.receive(np.zeros(1), 0))
    if CONTROL:
        group.abort("a rank has died")
    return attempt(lambda: group.shrink().barrier())
ranks = start(rank, 4, loopback(4))
for me in range(4):
    get(f"joined{me}")
ranks[3].kill()
put("killed")
results = [each or cannot("a rank did not end") for each in finish(ranks)[:3]]
codes, took = [each["code"] for each in results], results[0]["took"]
verdict(took > 4 or codes != ["ok"] * 3, f"the shrink took {took:.1f} s, and gave the three healthy ranks {codes}")
PY
