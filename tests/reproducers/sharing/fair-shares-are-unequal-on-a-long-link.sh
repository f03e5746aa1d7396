#!/bin/bash
# U8. Two like senders under the policy `fair` never pause, on one link with a round trip of 4 ms.
# Their rates over 6 s must be within a quarter of each other. In the control, the link has no delay.
exec "$(dirname "$0")/../lib/bench" <<'PY'
def received(host):
    table = subprocess.check_output(["ip", "netns", "exec", net.space(host), "cat", "/proc/net/dev"], text=True)
    return int(table.split("to-right:")[1].split()[0])


for rounds_left in range(3, -1, -1):
    net = dumbbell("ab", 200, nic=200, delay=0 if CONTROL else 2).build()
    for name in "ab":
        net.job(name, name + "2", burst=1000 * MB, declare=0, policy="fair", nic=200, stop=1)
    net.at(2)
    before = {host: received(host) for host in ("a2", "b2")}
    net.at(8)
    low, high = sorted((received(host) - count) * 8e-6 / 6 for host, count in before.items())
    verdict(high > 1.25 * low, f"the senders got {high:.0f} and {low:.0f} Mbit/s", is_last=not rounds_left)
    net.close()
PY
