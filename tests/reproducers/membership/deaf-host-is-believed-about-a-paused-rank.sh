#!/bin/bash
# Eight jobs have two ranks on each of three hosts. Host 0 stops receiving, and still sends. Host 1 is paused for 2 s, which
# `silence` allows, just as the deaf ranks give it up. The others now believe them, so `failed_ranks` on healthy hosts lists a rank
# of host 1, which then survives the shrink. The control leaves the pause out.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
python_job <<'PY'
SILENCE = 4
hosts(3)
def rank(me, job, members):
    group = join(me, members, silence=SILENCE, timeout=25)
    try:
        for _ in range(2000):
            group.all_reduce(np.ones(1000)); put(f"ready{job}-{me}"); time.sleep(0.15)
    except tt.Error as error:
        attempt(group.shrink)
        return {"text": str(error), "failed": list(error.failed_ranks)}
jobs = [start(rank, 6, job, on_hosts([0, 0, 1, 1, 2, 2])) for job in range(8)]
for job in range(8):
    for me in range(6): get(f"ready{job}-{me}", 40)
time.sleep(1)
firewall("oifname to-h0 drop")
for number, delay in [] if CONTROL else [(signal.SIGSTOP, SILENCE - 1), (signal.SIGCONT, 2)]:
    time.sleep(delay)
    for job in jobs:
        for process in job[2:4]: process.signal(number)
wrong = 0
for job in jobs:
    results = [process.result(30) or cannot("a rank gave no result") for process in job[2:]]
    texts = {result["text"] for result in results if max(result["failed"], default=0) > 1}
    print([result["failed"] for result in results], *texts)
    wrong += bool(texts)
verdict(wrong > 0, f"in {wrong} of 8 jobs, failed_ranks lists a rank of a healthy host")
PY
