#!/bin/bash
# The link from host 0 begins to drop all its packets of over 560 bytes, so its probes pass and its data does not. It accuses
# the rank that it sends to, and shrink drops that healthy one first. In the control, the link drops everything.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
python_job <<'PY'
hosts(5)
def rank(me, members):
    group = join(me, members, silence=6, timeout=30)
    group.all_reduce(np.ones(1_000_000)); put(f"ready{me}"); get("broken")
    for _ in range(4):
        try:
            group.all_reduce(np.ones(1_000_000))
            with group: return group.size
        except tt.Error:
            try: group = group.shrink()
            except tt.Error: return 0
ranks = start(rank, 5, on_hosts(range(5)))
for me in range(5): get(f"ready{me}")
firewall(f"iifname to-h0 meta length gt {0 if CONTROL else 560} drop"); put("broken")
sizes = finish(ranks[1:], 70)
verdict(sizes != [4] * 4, f"the four healthy ranks went on in groups of {sizes}")
PY
