#!/bin/bash
# M3. Three hosts have two ranks each, and one is cut off during a collective. Ranks that wait for it begin to probe it, and report a
# silence of no length, which hides that of its neighbours. So the others go on about a third of `silence` late. In the control, no
# collective runs until `silence` has passed.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
python_job <<'PY'
SILENCE = 20
hosts(3)
def rank(me, members):
    group = join(me, members, silence=SILENCE, timeout=100)
    group.all_reduce(np.ones(3000)); put(f"ready{me}")
    cut = get("cut", 40)
    time.sleep(SILENCE if CONTROL else 0)
    attempt(lambda: group.all_reduce(np.ones(3000)))
    outcome = attempt(lambda: group.shrink().barrier())
    return round(outcome["at"] - cut - SILENCE, 1) if outcome["code"] == "ok" else None
ranks = start(rank, 6, on_hosts([0, 0, 1, 1, 2, 2]))
for me in range(6): get(f"ready{me}", 40)
time.sleep(1)
firewall("iifname to-h0 drop", "oifname to-h0 drop"); put("cut", now())
delays = finish(ranks[2:], 50)
if None in delays: cannot(f"a healthy rank failed: {delays}")
verdict(max(delays) > 3, f"the healthy ranks went on {max(delays)} s after the silence")
PY
