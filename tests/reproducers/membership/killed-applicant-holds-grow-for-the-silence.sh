#!/bin/bash
# M3: a killed rank is left out within 2 s, and `grow` goes ahead with fewer after `patience`. An applicant is killed 0.1 s before
# three members call grow(1, patience=0.5). TCP passes, and its host refuses their dials, but the job stands still for
# `silence`, which is a minute by default. CONTROL=1 kills it 1.2 s before the call.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
hosts(4)
*members, spare = on_hosts(range(4))
def member(me):
    group = join(me, members, silence=10)
    group.barrier()
    while me == 0 and not group.newcomers_waiting:
        time.sleep(0.01)
    group.barrier()
    put("waits")
    get("killed")
    time.sleep(1.2 if CONTROL else 0.1)
    return attempt(lambda: group.grow(1, patience=0.5).barrier())
def newcomer():
    enter(3)
    tt.Group.join(tt.GroupEndpoint(KEY, spare), members, silence=10)
ranks, applicant = start(member, 3), Process(newcomer)
get("waits")
applicant.kill()
put("killed")
result = finish(ranks, 40)[0] or cannot("rank 0 did not end")
verdict(result["took"] > 5, f"grow with a patience of 0.5 s took {result['took']:.1f} s: {result['code']}")
PY
