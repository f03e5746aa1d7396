#!/bin/bash
# G10, G13. Rank 1 is killed while it waits for rank 0 to make their group, and is started again. The group joins and works.
# Then a packet of the dead process arrives, which the network had held for 1 s. Rank 0 takes that greeting for a second
# claim on the rank, and the group fails with peer_restarted. CONTROL=1 drops those packets instead.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
python_job <<'PY'
import fabric

hosts(2)
router = fabric.Router()
router.lag(lambda packet: [] if CONTROL else [(1, packet)])
members = on_hosts([0, 1])

def rank(me):
    enter(me)
    endpoint = tt.GroupEndpoint(KEY, members[me])
    put(f"listening{me}")
    if me == 0:
        get("restarted")
    steps = []
    with tt.Group(endpoint, me, members, timeout=20, generation=0) as group:
        def work():
            for _ in range(40):
                steps.append(group.barrier())
                time.sleep(0.05)
        return {**attempt(work), "steps": len(steps)}

first, doomed = start(rank, 2)
get("listening0"), get("listening1")
time.sleep(0.5)
router.add("late", "ip saddr 10.0.1.2 meta mark set 7")
time.sleep(0.25)
doomed.kill()
router.remove("late")
successor = Process(rank, 1)
put("restarted")
results = finish([first, successor], 40)
if None in results:
    cannot("a rank did not end")
print(results[0]["text"])
verdict(any(each["code"] != "ok" for each in results), f"after {results[0]['steps']} of 40 steps: {results[0]['code']}")
PY
