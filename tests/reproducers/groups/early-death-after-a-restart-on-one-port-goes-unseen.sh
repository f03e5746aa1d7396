#!/bin/bash
# G9: a rank that dies after it has joined shows only at the silence, though TCP passes. A job whose range is one port ends
# during a brief cut, and is started again once that is mended. One rank is killed right after the first barrier.
# Cause: the old connection keeps the pair of ports until its next retransmission. A dial that waits for a source port
# does not count as Sight::connecting, so the join ends with no witness.
# The control has no cut.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'J'
hosts(2)
members = ["10.0.0.2:7000", "10.0.1.2:7000"]

def rank(r):
    group = join(r, members, settings={"ports": "7000-7000"}, silence=8)
    group.barrier()
    put(f"joined{r}")
    def work():
        while True:
            group.barrier()
            time.sleep(0.05)
    return attempt(work)

def launch():
    ranks = start(rank, 2)
    get("joined0"), get("joined1")
    return ranks

for length in (1, 2, 3):  # The cut may end just before a retransmission.
    ranks = launch()
    time.sleep(1.5)
    if not CONTROL:
        firewall("drop")
    finish(ranks, 0)
    if not CONTROL:
        time.sleep(length)
        mend()
    ranks = launch()
    killed = now()
    ranks[1].kill()
    result = ranks[0].result(20) or cannot("rank 0 never failed")
    finish(ranks, 0)
    if result["at"] - killed > 4:
        break
verdict(result["at"] - killed > 4, f"after {result['at'] - killed:.1f} s: {result['text']}")
J
