#!/bin/bash
# Host 0 has three ranks, and three other hosts have one each. The link to host 0 begins to drop all packets of over 500 bytes.
# Each healthy rank then has more cuts than some rank of host 0, so shrink excludes all the healthy hosts, and the job ends as one
# rank on the broken host. In the control, each host has one rank.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
python_job <<'PY'
placement = [0, 1, 2, 3] if CONTROL else [0, 0, 0, 1, 2, 3]
hosts(4)
def rank(me, members):
    group = join(me, members, silence=4, timeout=25)
    group.all_reduce(np.ones(3000)); put(f"ready{me}"); get("broken", 40)
    while True:
        try:
            group.all_reduce(np.ones(3000)); group.barrier(); size = group.size; group.close()
            return size
        except tt.Error:
            try: group = group.shrink()
            except tt.Error: return 0
ranks = start(rank, len(placement), on_hosts(placement))
for me in range(len(placement)): get(f"ready{me}", 40)
firewall("oifname to-h0 meta length gt 500 drop"); put("broken")
sizes = finish(ranks, 70)
print("the size of each rank's last group, or 0 if it was left out:", sizes)
verdict(not all(sizes[-3:]), f"{sum(map(bool, sizes[-3:]))} of the 3 healthy ranks went on")
PY
