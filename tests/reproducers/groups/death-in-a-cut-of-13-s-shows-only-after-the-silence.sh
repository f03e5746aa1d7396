#!/bin/bash
# G9, M3. 28 s after the join (5 s with CONTROL=1), a host is cut off for 13 s. Its three ranks are killed in the cut, and the rest shrink.
LIMIT=150
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
from wire import *
hosts(3)
CUT = float(os.environ.get("CUT", 13))
def rank(me, members):
    group = join(me, members)
    group.barrier()
    put(f"j{me}")
    get("cut", 60)
    first = attempt(group.barrier)
    second = attempt(group.shrink)
    return round(first["at"] - get("mended", 60), 1), round(second["at"] - get("mended"), 1), second["code"]
ranks = start(rank, 8, on_hosts([0, 0, 0, 1, 1, 1, 2, 2]))
[get(f"j{n}") for n in range(8)], time.sleep(5 if CONTROL else 28)
firewall("ip saddr 10.0.1.2 drop", "ip daddr 10.0.1.2 drop")
put("cut"), time.sleep(CUT - 1)
[ranks[n].kill() for n in (3, 4, 5)], time.sleep(1)
mend(), put("mended", now())
outcome = ranks[0].result(70) or cannot("rank 0 did not end")
verdict(outcome[1] > 6, f"after the repair, the barrier failed and the shrink ended after {outcome}")
PY
