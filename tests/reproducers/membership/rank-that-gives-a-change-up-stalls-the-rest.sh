#!/bin/bash
# M3: a rank that has closed the group is left out at once. Rank 2 of three gives a shrink up, as when a signal's handler raises,
# and closes the group. Its process lives on, say to save a checkpoint. If it had voted but not heard the decision, the others
# stand still for twice `silence`, which is two minutes by default. CONTROL=1 gives the change up before it votes.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
python_job <<'PY'
import fabric

hosts(3)
router = fabric.Router()
router.lag(lambda packet: [(0.15, packet)])
router.add("far", "ip daddr 10.0.2.2 meta mark set 7")
SILENCE = 5
def preempt(*_):
    raise InterruptedError
def rank(me, members, delay):
    enter(me)
    endpoint = tt.GroupEndpoint(KEY, members[me])
    group = tt.Group(endpoint, me, members, silence=SILENCE)
    group.barrier()
    time.sleep(1 + (CONTROL and me < 2) * 2)
    if me < 2:
        return attempt(lambda: group.shrink().barrier())
    signal.signal(signal.SIGALRM, preempt)
    signal.setitimer(signal.ITIMER_REAL, delay)
    try:
        group.shrink()
    except InterruptedError:
        group.close()
    time.sleep(40)
jobs = [start(rank, 3, on_hosts(range(3)), 0.15 + 0.07 * number) for number in range(10)]
results = [job[0].result(40) or cannot("rank 0 did not end") for job in jobs]
times = [round(each["took"], 1) for each in results]
verdict(max(times) > SILENCE, f"the shrinks took {times} s, and ended with { {each['code'] for each in results} }")
PY
