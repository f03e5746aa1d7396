#!/bin/bash
# G16, G15. Rank 0 of a job makes a short-lived subgroup "pair" with rank 1, closes it, and then makes one with rank 2.
# Rank 2 is early. Its greeting has another list, but is taken for a claim on rank 1's place. So the first pair fails with
# peer_restarted, and so does the job's own group, from which shrink drops rank 1. Once the others have ended, that rank
# gets a second generation 1 of its own. There is no fault. CONTROL=1 lets rank 2 wait until the first pair has closed.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
members = loopback(3)

def rank(me):
    endpoint = tt.GroupEndpoint(KEY, members[me])
    world = tt.Group(endpoint, me, members, timeout=20)
    world.barrier()

    def work_with(partner):
        with tt.Group(endpoint, min(me, 1), [members[0], members[partner]], name="pair", timeout=20) as pair:
            pair.barrier()
            put(f"opened{partner}")
            time.sleep(2)
            pair.all_reduce(np.ones(10))

    if me == 2:
        get("closed1" if CONTROL else "opened1")
    results = {}
    for partner in [me] if me else [1, 2]:
        results[f"pair {partner}"] = attempt(lambda: work_with(partner))
        if me == 0:
            put(f"closed{partner}")
    results["world"] = attempt(world.barrier)
    time.sleep(2 * (me == 1))

    def shrink():
        with world.shrink() as shrunk:
            put(f"list{me}", shrunk.previous_ranks)

    results["shrink"] = attempt(shrink)
    return results

results = [each.result(25) for each in start(rank, 3)]
lists = {tuple(found) for me in range(3) if (found := get(f"list{me}", 0, needed=False))}
if None in results:
    cannot("a rank did not end")
failed = [f"rank {me}, {what}: {each['code']} {each['text']}"
          for me, own in enumerate(results) for what, each in own.items() if each["code"] != "ok"]
print(*failed, sep="\n")
verdict(failed or len(lists) > 1, f"{len(failed)} of 10 calls failed; generation 1 is {sorted(lists)}")
PY
