#!/bin/bash
# G3 and B2: a group's results come from its members. In a job's first launch, rank 0 never starts, so rank 1 is left
# waiting on host 1. The job is launched again with rank 1 on host 2, which starts a few seconds after rank 0. The old
# process is in no member list of the new launch, and its own list differs. But its invitation draws rank 0's streams to
# it as if it were behind NAT, and the join compares only the lists' shapes. Rank 0's all_reduce then succeeds with the
# old launch's data. CONTROL=1 kills the old process first.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
hosts(3)
first, second = ["10.0.0.2:7000", "10.0.1.2:7000"], ["10.0.0.2:7000", "10.0.2.2:7000"]
def rank(me, members, value):
    group, values = join(me, members, timeout=12), np.full(4, value)
    return attempt(lambda: group.all_reduce(values)) | {"sum": values[0]}

old = Process(rank, 1, first, 1000.0)
time.sleep(1)
if CONTROL:
    old.kill()
ranks = [Process(rank, 0, second, 1.0)]
time.sleep(3)
ranks.append(Process(rank, 1, second, 2.0))
outcome = ranks[0].result() or cannot("rank 0 did not end")
verdict(outcome["code"] == "ok" and outcome["sum"] != 3, f"rank 0: {outcome['code']}, and 1 + 2 = {outcome['sum']:g}")
PY
