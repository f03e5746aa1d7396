#!/bin/bash
# M3. Two newcomers list every address of the job, so each also hears the other's application. Both are taken in, and one
# leaves at once. The rest shrink, and call grow(1, patience=0.3). The other newcomer still offers the used ticket, so they
# stand still for twice `silence`. In the control, the newcomers list only the first members.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
addresses, SILENCE = loopback(4), 4
def rank(me):
    if me < 2:
        group = join(me, addresses[:2], silence=SILENCE)
        time.sleep(1)
        group = group.grow(2)
    else:
        listed = addresses[:2] if CONTROL else addresses[:me] + addresses[me + 1:]
        endpoint = tt.GroupEndpoint(KEY, addresses[me])
        group = tt.Group.join(endpoint, listed, silence=SILENCE)
    group.barrier()
    if me == 3:
        group.close(); time.sleep(60)
    group = group.shrink()
    return attempt(lambda: group.grow(1, patience=0.3))
result = start(rank, 4)[0].result(30) or cannot("rank 0 did not finish")
verdict(result["took"] > SILENCE, f"grow with a patience of 0.3 s took {result['took']:.1f} s, and gave: {result['code']}")
PY
