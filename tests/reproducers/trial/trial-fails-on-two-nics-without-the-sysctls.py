#!/usr/bin/env -S python3 -B
"""Three hosts have two NICs on one IPv4 subnet, default sysctls and IPv6 link-local addresses, which docs/nics.md
allows. TAKETURNS_INTERFACE names the second. TCP is now tied to that NIC, but ARP leads its packets to the first, so
the trial fails, and often blames only a firewall. CONTROL=1 sets the three sysctls."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.trials import *

hosts = make_hosts(3)
for n, host in enumerate(hosts):
    sh(f"ip link add fast{n} type veth peer name eth1 netns host0-{n} && ip link set fast{n} master switch0 up")
    sh(f"{host} ip address add 10.0.0.{101 + n}/24 dev eth1 && {host} ip link set eth1 up")
    for setting in ("arp_ignore=1", "arp_announce=2", "rp_filter=2") if CONTROL else ():
        sh(f"{host} sysctl -w net.ipv4.conf.all.{setting}")
    for nic in ("eth0", "eth1"):
        sh(f"{host} tc qdisc replace dev {nic} root tbf rate 80mbit burst 32k latency 20ms")
time.sleep(3)
all = [trial(host, *listed(3), *QUICK, env={"TAKETURNS_INTERFACE": "eth1"}) for host in hosts]
codes = codes_of(all)
verdict(codes != [0, 0, 0], f"{codes}: {all[0].last_error}")
