#!/usr/bin/env -S python3 -B
"""Twelve hosts each have two links of 20 Mbit/s, over which flows are hashed by port, as on a bond. The trial tries
four TCP connections once. On some hop of the ring all four usually hash to one link, so it sees no gain, never tries
16, and leaves TCP one connection and half of the path. With `--connections 16`, a lone job is a quarter faster or more.
The script gives the trial three tries. CONTROL=1 has only one link."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.trials import *

COUNT = 12
hosts = make_hosts(COUNT)
sh("ip link add second up type bridge")
for own, host in enumerate(hosts, 1):
    sh(f"ip link add second{own} up master second type veth peer name eth1 netns {host.split()[-1]}")
    steps = ["ip link set eth1 up", f"ip address add 10.0.1.{own}/24 dev eth1", f"ip address add 10.5.0.{own} dev lo"]
    steps += ["sysctl -w net.ipv4.fib_multipath_hash_policy=1 net.ipv4.conf.all.rp_filter=0"]
    steps += [f"tc qdisc add dev eth{link} root tbf rate 20mbit burst 16k latency 20ms" for link in (0, 1)]
    for other in set(range(1, COUNT + 1)) - {own}:
        hops = (f"nexthop via 10.0.{link}.{other} dev eth{link}" for link in range(2 - CONTROL))
        steps.append(f"ip route add 10.5.0.{other} src 10.5.0.{own} {' '.join(hops)}")
    sh(f"{host} sh -c '{' && '.join(steps)}'")


def tcp_of_trial(*more):
    job = ("--jobs", "1", "--size", "400KB", "--compute", "10ms", "--rounds", "1", "--duration", "8s")
    options = ("--hosts", f"10.5.0.[1-{COUNT}]", *job, "--tcp", "cubic", "--json", *more)
    processes = [trial(host, *options) for host in hosts]
    if any(code != 0 for code in codes_of(processes, 30)):
        cannot(f"the trial failed: {processes[0].last_error}")
    tcp = json.loads(processes[0].out)["contenders"][-1]
    return tcp["connections"], min(tcp["burst_alone"], tcp["burst_shared"])


_, with_16 = tcp_of_trial("--connections", "16")
for attempt in (1, 2, 3):  # noqa: B007 (the verdict names the last)
    connections, chosen = tcp_of_trial()
    if is_broken := connections == 1 and chosen > 1.15 * with_16:
        break
verdict(
    is_broken,
    f"in try {attempt}, TCP got {connections} connection(s) and a lone burst of {chosen * 1e3:.0f} ms; "
    f"with 16 it takes {with_16 * 1e3:.0f} ms",
)
