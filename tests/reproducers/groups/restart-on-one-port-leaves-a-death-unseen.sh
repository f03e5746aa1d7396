#!/bin/bash
# P7: a death shows only at the silence, though TCP passes. A job whose range is one port ends during a cut, and is
# started again once that is mended. Each host's kernel is still closing the old connection between those two ports, so
# TcpWitness::connect_to() gets EADDRNOTAVAIL at both ends, and has no other source port to try.
# The control has no cut.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'J'
hosts(2)
members = ["10.0.0.2:7000", "10.0.1.2:7000"]

def rank(r):
    group = join(r, members, settings={"ports": "7000-7000"}, silence=10)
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

ranks = launch()
if not CONTROL:
    firewall("drop")
finish(ranks, 0)
if not CONTROL:
    time.sleep(7.5)
    mend()
ranks = launch()
time.sleep(2)
killed = now()
ranks[1].kill()
result = ranks[0].result(20) or cannot("rank 0 never failed")
verdict(result["at"] - killed > 4, f"after {result['at'] - killed:.1f} s: {result['text']}")
J
