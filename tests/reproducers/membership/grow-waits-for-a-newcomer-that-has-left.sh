#!/bin/bash
# M3. A newcomer whose packets take 30 ms joins two members, and closes the group at once, as after a failed check. The
# members shrink, and call grow(1, patience=0.3). Its last greeting came late, and makes them take in its used ticket, which it
# never answers, so they stand still for twice `silence`. CONTROL=1 lets the newcomer stay for 1.2 s.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
python_job <<'PY'
import fabric

hosts(3)
router = fabric.Router()
router.lag(lambda packet: [(0.03, packet)])
router.add("far", "ip saddr 10.0.2.2 meta mark set 7")
*members, spare = on_hosts(range(3))
SILENCE, ROUNDS = 5, 20

def member(me):
    group, longest = join(me, members, silence=SILENCE), 0
    for number in range(ROUNDS):
        put(f"wanted{number}")
        time.sleep(0.3 + number * 0.03 % 0.1)  # An applicant greets every 0.1 s.
        group = group.grow(1)
        attempt(group.barrier)
        group = group.shrink()
        began = now()
        group = group.grow(1, patience=0.3)
        group.all_reduce(took := np.array([now() - began]), "max")
        if (longest := max(longest, took[0])) > SILENCE:
            break
    return longest, number + 1

def newcomer():
    enter(2)
    endpoint = tt.GroupEndpoint(KEY, spare)
    for number in range(ROUNDS):
        get(f"wanted{number}", 80)
        with tt.Group.join(endpoint, members, silence=SILENCE):
            time.sleep(1.2 * CONTROL)
    time.sleep(80)

Process(newcomer)
results = finish(start(member, 2), 80)
if None in results:
    cannot("a member did not end")
longest, rounds = results[0]
verdict(longest > SILENCE, f"the longest of {rounds} calls of grow with a patience of 0.3 s took {longest:.1f} s")
PY
