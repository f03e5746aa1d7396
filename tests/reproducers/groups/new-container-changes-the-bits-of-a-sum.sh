#!/bin/bash
# G4. The same job runs twice on two hosts with three ranks each. One host has a bridge that is older than its NIC, as after the NIC's
# driver was reloaded. In the second run a container's port joins that bridge while the ranks start, which changes the bridge's hardware
# address. The later ranks then count as another host, and the same all-reduce gives other bits. CONTROL=1 adds the port before that run.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
import hashlib

hosts(2)
sh("""ip -n h0 link add docker0 up type bridge; ip link delete to-h0; ip link add to-h0 up type veth peer name eth0 netns h0
      ip address add 10.0.0.1/24 dev to-h0; ip -n h0 address add 10.0.0.2/24 dev eth0
      ip -n h0 link set eth0 up; ip -n h0 route add default via 10.0.0.1""")

def rank(own, members):
    digests = []
    with join(own, members, timeout=30) as group:
        put(f"open{own}")
        for count in (4000, 1_000_000):
            data = np.random.default_rng(own).standard_normal(count, np.float32)
            group.all_reduce(data)
            digests.append(hashlib.sha256(data).hexdigest()[:12])
    return digests

def run(adds_port):
    members = on_hosts([0, 0, 0, 1, 1, 1])
    ranks = []
    for own in range(6):
        if adds_port and own == (0 if CONTROL else 1):
            sh("ip -n h0 link add port master docker0 type veth peer name container")
        ranks.append(Process(rank, own, members))
        get(f"open{own}")
    results = finish(ranks, 35)
    if None in results:
        cannot("a rank did not finish")
    print("digests of the small and the large sum:", *results[0])
    return results[0]

differing = sum(first != second for first, second in zip(run(False), run(True)))
verdict(differing, f"sums whose bits differ between two runs of one placement: {differing} of 2")
PY
