#!/bin/bash
# N2 and G13: a flow avoids dead paths, and a rank behind NAT or a stateful firewall works if it can reach the others.
# Rank 1's host lets in only packets of flows that it began. Then one hashed path dies: the one between the two listening
# ports. Every other pair of ports works. Core::invite() sends only from the listening port to the listening port, so
# that pair is the only way in, and the group fails at `silence`. CONTROL=1 has the same dead path, and no firewall.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
command -v nft > /dev/null || { echo "this needs nft"; exit 2; }
python_job <<'PY'
hosts(2)
if not CONTROL:
    firewall("iifname eth0 ct state new drop", host=1, hook="input")
members = on_hosts([0, 1])
def rank(me):
    group = join(me, members, silence=5, timeout=20)
    group.barrier()
    put(f"joined{me}")
    get("dead")
    return attempt(lambda: [group.all_reduce(np.ones(500_000)) for _ in range(10)])

ranks = start(rank, 2)
get("joined0"), get("joined1")
ports = "{ " + ", ".join(member.split(":")[1] for member in members) + " }"
firewall(f"udp sport {ports} udp dport {ports} drop")
put("dead")
outcome = finish(ranks, 25)[0] or cannot("rank 0 did not end")
verdict(outcome["code"] != "ok", f"after {outcome['took']:.1f} s: {outcome['code']} {outcome['text']}")
PY
