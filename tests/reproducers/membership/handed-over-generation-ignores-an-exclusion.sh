#!/bin/bash
# M3, group.h: the ranks that any rank names are left out. Jobs of four ranks shrink over a lossy network, and rank 0 aborts
# the new generation at once. All shrink again, and rank 3 names rank 2. If rank 3 was still joining, the library has voted
# for it already, and its call succeeds with rank 2 still a member. In the control, all have joined before the abort.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
python_job <<'PY'
JOBS = 20
hosts(4)
firewall("meta l4proto udp numgen random mod 100 < 15 drop")
def rank(me, members):
    kept = []
    def work():
        group = join(me, members).shrink()
        if CONTROL: group.barrier()
        if me == 0: group.abort("its step has failed")
        attempt(group.barrier)
        group = group.shrink([2] if me == 3 else [])
        group.barrier(); kept.extend(group.previous_ranks)
    attempt(work)
    return kept
lists = [finish(start(rank, 4, on_hosts(range(4))))[3] or cannot("rank 3 did not go on") for _ in range(JOBS)]
ignored = sum(2 in kept for kept in lists)
verdict(ignored, f"{ignored} of {JOBS} calls of shrink([2]) succeeded and kept rank 2")
PY
