#!/bin/bash
# Three ranks retry their only group until it joins. Rank 1 is killed and restarted while the first two wait for rank 2. No
# group has ever joined, so there is no round to mistake. Release 0.4 joins at the next try. Now every try fails, even once
# each process has been replaced in turn, since each hands the refusal on to the next. The control leaves the kill out.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
members = loopback(3)
def rank(me):
    endpoint = tt.GroupEndpoint(KEY, members[me])
    while True:
        with tt.Group(endpoint, me, members, timeout=8) as group:
            outcome = attempt(group.barrier)
        if outcome["code"] == "ok": return put("joined")
        put("error", outcome["text"]); time.sleep(0.2)
def restart(me):
    ranks[me].kill(); ranks[me] = Process(rank, me)
ranks = start(rank, 2)
time.sleep(1)
if not CONTROL: restart(1)
time.sleep(1)
ranks.append(Process(rank, 2))
joined = get("joined", 12, needed=False)
for me in range(3):
    if not joined: restart(me); joined = get("joined", 6, needed=False)
print(get("error", 0, needed=False))
verdict(not joined, "the group joined" if joined else "no try joined in 30 s, though all three processes were replaced")
PY
