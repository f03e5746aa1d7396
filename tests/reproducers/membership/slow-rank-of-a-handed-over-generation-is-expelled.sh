#!/bin/bash
# M3: a live rank that does not ask for a change is left out only after `timeout`. Jobs of four ranks shrink over a lossy
# network, and rank 0 aborts the new generation at once. The others save a checkpoint before they shrink again. That takes
# rank 3 four silences, far less than the timeout. If it was still joining, the library has voted for it already and waits for
# its program to open the next generation, so the others drop it. In the control, all have joined before the abort.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
python_job <<'PY'
JOBS = 20
hosts(4)
firewall("meta l4proto udp numgen random mod 100 < 15 drop")
def rank(me, members):
    def work():
        group = join(me, members, silence=4, timeout=60).shrink()
        if CONTROL: group.barrier()
        if me == 0: group.abort("its step has failed")
        attempt(group.barrier)
        if me == 3: time.sleep(16)
        group.shrink().barrier()
    return attempt(work)
ranks = []
for _ in range(JOBS): ranks += start(rank, 4, on_hosts(range(4))); time.sleep(0.5)
results = finish(ranks, 50)
if None in results: cannot("a rank did not finish")
errors = [result["text"] for result in results[3::4] if result["code"] != "ok"]
print(*errors[:1])
verdict(errors, f"{len(errors)} of {JOBS} jobs lost their healthy rank 3")
PY
