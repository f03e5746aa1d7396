#!/bin/bash
# G9: a dead rank shows within 2 s to those that need it. This is death-beside-dead-neighbours-goes-unseen.sh with the
# workers on another host, where no free port proves rank 3's death. CONTROL=1 kills the workers a second apart.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
hosts(2)
members = on_hosts([0, 1, 1, 1, 1, 1])
def rank(me):
    group, value = join(me, members), np.zeros(1)
    if me != 0:
        group.send(value, 0)
        time.sleep(60)
    for worker in range(1, 6):
        group.receive(value, worker)
    put("ready")
    return attempt(lambda: group.receive(value, 3))
ranks = start(rank, 6)
get("ready")
time.sleep(1)
for worker in (1, 2, 4, 5, 3):
    time.sleep(1 if CONTROL else 0)
    ranks[worker].kill()
killed = now()
result = finish(ranks, 8)[0]
took = result["at"] - killed if result else 8
verdict(took > 4, f"the receive from rank 3 waited {took:.1f} s after the kill")
PY
