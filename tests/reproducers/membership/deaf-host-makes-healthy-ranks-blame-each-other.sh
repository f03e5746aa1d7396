#!/bin/bash
# G8: `failed_ranks` lists the ranks that were lost. Eight ranks on four hosts exchange blocks, and one host stops receiving.
# Its ranks blame healthy ones, and a healthy rank that does not watch the accuser believes it. A program that passes
# `failed_ranks` to `shrink`, or replaces those hosts, drops a healthy rank. CONTROL=1 cuts the host off in both directions.
LIMIT=150
. "$(dirname "$0")/../lib/ranks.sh"
need nft
python_job <<'PY'
JOBS = 4
hosts(4)
def rank(me, members, job):
    group = join(me, members, silence=3)
    try:
        while True:
            group.all_to_all(np.zeros(64), np.zeros(64))
            put(f"runs{job}-{me}")
            time.sleep(0.02)
    except tt.Error as error:
        time.sleep(1)
        return error.failed_ranks, str(error)
wrong = []
for _ in range(8):
    ranks = [each for job in range(JOBS) for each in start(rank, 8, on_hosts([0, 0, 1, 1, 2, 2, 3, 3]), job)]
    for number in range(8 * JOBS):
        get(f"runs{number // 8}-{number % 8}")
    time.sleep(1)
    firewall("oifname to-h3 drop", *["iifname to-h3 drop"] * CONTROL)
    healthy = [each or cannot("a rank did not end") for number, each in enumerate(finish(ranks)) if number % 8 < 6]
    wrong += [text for failed, text in healthy if min(failed, default=0) < 6]
    mend()
verdict(wrong, f"{len(wrong)} of {48 * JOBS} healthy ranks blamed a healthy one {wrong[:1]}")
PY
