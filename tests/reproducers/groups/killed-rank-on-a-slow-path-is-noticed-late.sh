#!/bin/bash
# G9. Two ranks make barriers over a path with a long round trip, and one is killed. With CONTROL=1 the round trip is 2 ms.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
from wire import *
wired_hosts(2)
trip = 0.002 if CONTROL else float(os.environ.get("TRIP", 0.4))
def rank(me, members):
    group = join(me, members)
    group.barrier()
    time.sleep(1.5)
    DELAY[1] = trip / 2
    for _ in range(4):
        group.barrier()
    if me == 1:
        put("gone", now())
        os.kill(os.getpid(), signal.SIGKILL)
    outcome = attempt(lambda: (group.barrier(), group.barrier()))
    return outcome["code"], round(outcome["at"] - get("gone"), 2)
outcomes = []
for _ in range(3):
    DELAY[1] = 0
    ranks = start(rank, 2, on_hosts([0, 1]))
    outcomes.append(ranks[0].result(40) or cannot("rank 0 did not end"))
    finish(ranks, 0)
verdict(sum(took > 2 for _, took in outcomes) > 1, f"with a round trip of {trip} s, the death showed after {outcomes}")
PY
