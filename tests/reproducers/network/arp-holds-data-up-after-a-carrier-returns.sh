#!/bin/bash
# Two hosts share a switch, and one's link loses its carrier for just over a second, five times. Its kernel forgets its neighbour, asks for
# it at once, and asks again only a second later. The other host asks nothing, since its own link stays up. So data moves long after the
# 250 ms that a mended cut should take. In the control, the switch only stops forwarding.
. "$(dirname "$0")/../lib/ranks.sh"
need bridge
python_job <<'PY'
sh("ip link add switch up type bridge")
for n in range(2):
    sh(f"""ip netns add h{n}; ip -n h{n} link set lo up; ip link add to-h{n} up master switch type veth peer name eth0 netns h{n}
           ip -n h{n} address add 10.0.{n}.2/16 dev eth0; ip -n h{n} link set eth0 up""")
def rank(me, members):
    group, ends = join(me, members), []
    while True:
        is_over = np.array([float(os.path.exists("value-over"))])
        group.all_reduce(is_over); ends.append(now()); put(f"ready{me}")
        if is_over[0]: return ends
        time.sleep(0.01)
ranks = start(rank, 2, on_hosts([0, 1]))
get("ready0"); get("ready1")
repairs = []
for _ in range(5):
    time.sleep(2)
    sh("bridge link set dev to-h1 state 0" if CONTROL else "ip link set to-h1 down")
    time.sleep(1.2)
    sh("bridge link set dev to-h1 state 3" if CONTROL else "ip link set to-h1 up")
    repairs.append(now())
time.sleep(2); put("over")
ends = finish(ranks)[0] or cannot("the job did not finish")
stalls = sorted(min(end for end in ends if end > repair) - repair for repair in repairs)
verdict(stalls[2] > 0.25, "after each repair, data moved in " + ", ".join(f"{stall:.2f}" for stall in stalls) + " s")
PY
