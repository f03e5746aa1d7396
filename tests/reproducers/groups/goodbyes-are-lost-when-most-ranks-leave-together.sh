#!/bin/bash
# G10: when a rank destroys its group, the others fail with `aborted` "as soon as any of them needs that rank". Of 70 ranks
# on eight hosts, 69 finish a barrier, close the group and exit. Three seconds later rank 0 waits for a message from any
# source. It fails only at `silence`, and blames a firewall. Which goodbyes are lost is a matter of chance.
# Cause: a rank that is leaving passes no notices on once it has settled, so those of ranks whose neighbours leave with
# them reach nobody. In a group of over 64 no witness makes up for that.
# In the control the ranks leave one after the other.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'J'
SIZE = 70
hosts(8)
members = on_hosts([number * 8 // SIZE for number in range(SIZE)])

def rank(number):
    group = join(number, members, settings={"local_processes": 64}, silence=20, timeout=40)
    group.barrier()
    if number == 0:
        for other in range(1, SIZE):
            get(f"closed{other}", 40)
        time.sleep(3)
        return attempt(lambda: group.receive(np.zeros(1)))
    if CONTROL and number > 1:
        get(f"closed{number - 1}", 40)
        time.sleep(0.1)
    group.close()
    put(f"closed{number}")

result = start(rank, SIZE)[0].result(75) or cannot("the receive never ended")
verdict(result["took"] > 2, f"after {result['took']:.1f} s: {result['code']}: {result['text']}")
J
