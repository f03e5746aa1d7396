#!/bin/bash
# G13: "A pause, an ICMP error or a firewall's reject is never taken for a death." Two processes close their group and
# keep their endpoints. Their idle TCP connections are then reset, as some boxes do (here `ss -K`). Only a group acquits
# a peer, so the witness still shows `ended` when they make a new group, for its first 2 to 7 s.
# A pause of 2 s in that time kills the job, although the rank has been heard since the reset. CONTROL=1 resets nothing.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
hosts(2)
members = on_hosts([0, 1])
def rank(me):
    enter(me)
    endpoint = tt.GroupEndpoint(KEY, members[me])
    with tt.Group(endpoint, me, members, name="first") as group:
        group.barrier()
    put(f"closed{me}")
    get("again")
    group = tt.Group(endpoint, me, members, name="second")
    group.barrier()
    put(f"joined{me}")
    get("paused")
    return attempt(group.barrier)

ranks = start(rank, 2)
get("closed0"), get("closed1")
if not CONTROL:
    sh("ip netns exec h1 ss -HKt state established > /dev/null; ! ip netns exec h1 ss -Ht state established | grep .")
time.sleep(4)
put("again")
get("joined0"), get("joined1")
time.sleep(0.7)
ranks[1].signal(signal.SIGSTOP)
put("paused")
time.sleep(2)
ranks[1].signal(signal.SIGCONT)
outcome = finish(ranks, 10)[0] or cannot("rank 0 did not end")
verdict(outcome["code"] != "ok", f"after {outcome['took']:.1f} s: {outcome['code']} {outcome['text']}")
PY
