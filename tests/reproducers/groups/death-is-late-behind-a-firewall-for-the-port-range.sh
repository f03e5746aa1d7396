#!/bin/bash
# N4, G9: "`ports` confines every chosen port", and "Let TCP pass too, to the same range if you set `ports`, so that a
# dead rank shows within 2 s". A switch's access list, which tracks no flows, passes UDP and TCP to the range in both
# directions. A rank is killed, and the other learns of it only at `silence`.
# Cause: TcpWitness::dial() connects from an ephemeral port, so the answer goes to a port outside the range.
# In the control the list passes all TCP.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'J'
hosts(2)
tcp = "meta l4proto tcp" if CONTROL else "tcp dport 20000-20999"
firewall("udp dport 20000-20999 accept", f"{tcp} accept", "meta l4proto icmp accept", "drop")
members = ["10.0.0.2:20000", "10.0.1.2:20000"]

def rank(number):
    group = join(number, members, settings={"ports": "20000-20999"}, silence=10)
    group.barrier()
    if number == 1:
        put("joined")
        time.sleep(60)
    return attempt(group.barrier)

ranks = start(rank, 2)
get("joined")
time.sleep(2)
killed = now()
ranks[1].kill()
result = finish(ranks)[0]
verdict(result["at"] - killed > 3, f"{result['at'] - killed:.1f} s after the kill: {result['text']}")
J
