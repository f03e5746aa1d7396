#!/bin/bash
# G16. Two ranks make a group with no generation for each round, and sum the round's number. Rank 1 starts late, so
# rank 0's first round times out and it goes on to its second. Rank 1's first round rightly fails too. It exits with that error,
# and its launcher starts it again. Its first round now meets rank 0's second, and neither sees an error.
# In the control, rank 1 goes on to its next round in place of exiting.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
members = loopback(2)
def rank(me, exits_on_error):
    endpoint = tt.GroupEndpoint(KEY, members[me])
    for number in 1, 2, 3:
        put(f"round{me}-{number}")
        total = np.array([number])
        with tt.Group(endpoint, me, members, timeout=5) as group:
            outcome = attempt(lambda: group.all_reduce(total))
        print(f"rank {me}, round {number}:", outcome["text"] or f"the sum is {total[0]}", flush=True)
        if outcome["code"] == "ok": return int(total[0] != 2 * number)
        if exits_on_error: break
    return 0
ranks = [Process(rank, 0, False)]
get("round0-2")
if not CONTROL: finish([Process(rank, 1, True)])
results = finish([*ranks, Process(rank, 1, False)], 40)
if None in results: cannot("a rank did not finish")
verdict(any(results), f"{sum(results)} ranks got the sum of two different rounds, with no error")
PY
