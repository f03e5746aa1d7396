#!/bin/bash
# promises.md: `excluded` means that this rank is not in the next generation. Rank 0 names rank 2, which is waiting for a
# message. Its failed receive then spreads its own error, so rank 1, which is still at work and stays a member, gets `excluded`
# too. A program that exits on that error loses a healthy rank. CONTROL=1 lets rank 2 compute instead.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
import fabric

def rank(me, members):
    group = join(me, members, timeout=10)
    group.barrier()
    if me == 2:
        if not CONTROL:
            attempt(lambda: group.receive(np.zeros(1), 0))
        return time.sleep(1)
    if me == 0:
        time.sleep(0.3)
        return attempt(lambda: group.shrink([2]).barrier())
    time.sleep(0.8)
    return attempt(group.barrier), attempt(lambda: group.shrink().barrier())
hosts(3)
router = fabric.Router()
router.lag(lambda packet: [(0.005, packet)])
router.add("far", "meta mark set 7")
results = [finish(start(rank, 3, on_hosts(range(3))))[1] or cannot("rank 1 did not end") for _ in range(5)]
wrong = [call["text"] for call, change in results if call["code"] == "ExcludedError" and change["code"] == "ok"]
verdict(wrong, f"rank 1 stayed a member but got `excluded` in {len(wrong)} of 5 jobs {wrong[:1]}")
PY
