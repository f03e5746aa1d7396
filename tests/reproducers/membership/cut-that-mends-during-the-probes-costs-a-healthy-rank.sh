#!/bin/bash
# Three hosts have two ranks each. One host is cut off from everything for 1 to 2 s longer than `silence`, so its link comes back while
# shrink is probing. Ranks of the other hosts, whose links never failed, are then excluded in place of its own. Each job has a cut of
# another length. In the control, the cuts last 5 s longer.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
python_job <<'PY'
SILENCE, EXTRAS = 4, [1.1, 1.25, 1.4, 1.55, 1.7, 1.85]
hosts(2 + len(EXTRAS))
def rank(me, members):
    group = join(me, members, silence=SILENCE, timeout=25)
    while True:
        try:
            is_over = np.array([float(os.path.exists("value-mended"))])
            group.all_reduce(is_over); put(f"ready{members[me]}")
            if is_over[0]:
                group.close()
                return "ok"
            time.sleep(0.15)
        except tt.Error:
            try: group = group.shrink()
            except tt.Error as error: return type(error).__name__
lists = [on_hosts([2 + job, 2 + job, 0, 0, 1, 1]) for job in range(len(EXTRAS))]
jobs = [start(rank, 6, members) for members in lists]
for member in sum(lists, []): get(f"ready{member}", 40)
time.sleep(1)
ends = ", ".join(f"10.0.{2 + job}.2 timeout {round((SILENCE + extra + 5 * CONTROL) * 1000)}ms" for job, extra in enumerate(EXTRAS))
sh("nft 'add table ip t; add set ip t cut { type ipv4_addr; flags timeout; }'")
firewall("ip saddr @cut drop", "ip daddr @cut drop")
sh(f"nft 'add element ip t cut {{ {ends} }}'")
time.sleep(SILENCE + 8); put("mended")
lost = 0
for extra, job in zip(EXTRAS, jobs):
    outcomes = [process.result() for process in job]
    print(f"a cut of {SILENCE + extra} s:", *outcomes)
    lost += outcomes[2:] != ["ok"] * 4
verdict(lost, f"{lost} of {len(jobs)} jobs lost a rank of a healthy host")
PY
