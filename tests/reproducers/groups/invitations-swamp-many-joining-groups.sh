#!/bin/bash
# G14 and S9: processes can share many groups, and data moves soon after a cut. Two processes make 3,000 groups during a
# cut of 2 s. Each opening receiver then sends an Invitation every 200 ms. For each one, Core::on_invitation() walks all
# senders and computes a keyed hash of every opening one's name. That keeps both network threads busy, so the joins time
# out. Four processes with 1,000 groups fail too, and so can a busy host with no cut. Release 0.2 joins within 3 s of the
# repair. CONTROL=1 makes 300 groups.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
command -v nft > /dev/null || { echo "this needs nft"; exit 2; }
python_job <<'PY'
hosts(2)
members, count = on_hosts([0, 1]), 300 if CONTROL else 3000
def rank(me):
    enter(me)
    endpoint = tt.GroupEndpoint(KEY, members[me])
    world = tt.Group(endpoint, me, members)
    world.barrier()
    put(f"joined{me}")
    get("begin")
    groups = [tt.Group(endpoint, me, members, name=str(number), timeout=30) for number in range(count)]
    barriers = [group.barrier(wait=False) for group in groups]
    put(f"outcome{me}", attempt(lambda: [barrier.wait() for barrier in barriers]))
    time.sleep(60)

ranks = start(rank, 2)
get("joined0"), get("joined1")
firewall("drop")
put("begin")
time.sleep(2)
mend()
repaired = now()
outcome = get("outcome0", 40, needed=False) or {"code": "no result", "text": "", "at": now()}
took = max(0, outcome["at"] - repaired)
verdict(outcome["code"] != "ok" or took > 15, f"{took:.1f} s after the repair: {outcome['code']} {outcome['text']}")
PY
