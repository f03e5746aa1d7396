#!/bin/bash
# G16. Two ranks open an endpoint and a group with no generation for each round, and sum the round's number. Rank 1 is
# killed between rounds 2 and 3, and starts again from the top. Its first group meets rank 0's third, with no error.
# The control leaves the kill out.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
members = loopback(2)
def rank(me, dies):
    for number in 1, 2, 3:
        if dies and number == 3: put("doomed"); time.sleep(60)
        total = np.array([number])
        with join(me, members, timeout=8) as group:
            outcome = attempt(lambda: group.all_reduce(total))
        del group
        print(f"rank {me}, round {number}:", outcome["text"] or f"the sum is {total[0]}", flush=True)
        if outcome["code"] != "ok": break
        if total[0] != 2 * number: return 1
    return 0
ranks = [Process(rank, 0, False), Process(rank, 1, not CONTROL)]
if not CONTROL:
    get("doomed"); ranks[1].kill(); ranks[1] = Process(rank, 1, False)
results = finish(ranks, 40)
if None in results: cannot("a rank did not finish")
verdict(any(results), f"{sum(results)} ranks got the sum of two different rounds, with no error")
PY
