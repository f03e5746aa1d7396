#!/bin/bash
# G9, G13, M3: a killed rank shows within 2 s if TCP passes. Rank 1 is behind a masquerading router that lets no new flow in,
# and is listed at the router's address, as in rank-listed-at-its-nat-address-is-called-dead.sh. It is killed, and rank 0
# sees their connection close, but waits for the whole silence. The control lists its private address.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
python_job <<'PY'
hosts(2)
sh("nft 'add table ip n; add chain ip n c { type nat hook postrouting priority 100; }; add rule ip n c iifname to-h1 masquerade'")
firewall("oifname to-h1 ct state new drop")
listen = on_hosts([0, 1])
members = listen if CONTROL else [listen[0], listen[1].replace("10.0.1.2", "10.0.0.1")]
def rank(me):
    time.sleep(0.5 * me)
    group = join(me, members, listen[me], silence=15)
    group.barrier(); put(f"ready{me}"); get("killed")
    return attempt(group.barrier)
ranks = start(rank, 2)
get("ready0"); get("ready1"); time.sleep(3)
ranks[1].kill(); put("killed")
result = finish(ranks, 30)[0] or cannot("rank 0 did not finish")
print(result["text"])
verdict(result["took"] > 2.5, f"the barrier failed {result['took']:.1f} s after the kill")
PY
