#!/bin/bash
# Two hosts have two NICs each, on two subnets. Each second NIC also has an address that only its own host can use, and
# Linux lists that one first. The first NIC of one host then fails, and its traffic must move to the second.
# With CONTROL=1, there is no such address.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
from cluster import *
from procs import *

dispatch(globals())
hosts = [Host(number) for number in (1, 2)]
for host in hosts:
    host.sh("; ".join(f"ip addr add 10.0.{nic}.{host.number}/24 dev eth{nic}" for nic in (0, 1)))
    if not CONTROL:
        host.sh(f"ip addr add 169.254.7.{host.number}/32 dev eth1 scope link")
members, listed = ["10.0.0.1:7000", "10.0.0.2:7000"], {"TAKETURNS_INTERFACE": "eth0,eth1"}
ranks = [Rank(summing_rank, n, members, members[n], {"silence": 6}, host=hosts[n], env=listed) for n in range(2)]
if errors := refusals(ranks):
    fabric.cannot(errors)
time.sleep(3)
sent = hosts[1].sent()
hosts[1].cut(0)
time.sleep(9)
facts = ranks[0].ask()
verdict(facts["error"] or facts["pause"] > 5, f"the NICs sent {sent} bytes; after the first one's loss: {facts['error']}")
PY
