#!/bin/bash
# Eight jobs each have a rank on each of four hosts, with the default settings. Host 1 is cut off for 2 s, which `silence`
# allows, and each job's rank 3 is killed just before the cut is mended. Rank 1 is the first to report that death, and
# the others take it for deaf: their `failed_ranks` lists rank 1, which is healthy, and not rank 3. The control kills
# a second after the cut is mended.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
python_job <<'PY'
hosts(4)
def rank(me, job, members):
    group = join(me, members)
    try:
        for _ in range(2000):
            group.all_reduce(np.ones(1000)); put(f"ready{job}-{me}"); time.sleep(0.05)
    except tt.Error as error:
        time.sleep(2)
        return {"text": str(error), "failed": list(error.failed_ranks)}
jobs = [start(rank, 4, job, on_hosts(range(4))) for job in range(8)]
for job in range(8):
    for me in range(4): get(f"ready{job}-{me}")
time.sleep(1)
firewall("oifname to-h1 drop", "iifname to-h1 drop")
time.sleep(2)
if CONTROL: mend(); time.sleep(1)
for job in jobs:
    job[3].signal(9); time.sleep(0.03)
if not CONTROL: mend()
wrong = 0
for job in jobs:
    results = [process.result(30) for process in job[:3]]
    print([result["failed"] for result in results], *{result["text"] for result in results if 1 in result["failed"]})
    wrong += any(1 in result["failed"] for result in results)
verdict(wrong > 0, f"in {wrong} of 8 jobs, failed_ranks lists the healthy rank 1")
PY
