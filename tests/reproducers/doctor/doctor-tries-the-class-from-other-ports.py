#!/usr/bin/env -S python3 -B
"""A firewall passes UDP and TCP in one range of ports, as docs/deploying.md says, and the doctors are given that range.
The data's DSCP shares TCP's queue, so `own_class` would let TCP starve the jobs. The doctors' own TCP connections leave
from ports outside the range, so they do not try the class, and ask for no change to it. CONTROL=1 has no firewall."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.hosts import *
from lib.operator_rig import *

make_routed_hosts()
for port in ("to-one", "to-two"):
    sh(f"tc qdisc add dev {port} root tbf rate 40mbit burst 16k latency 30ms")
if not CONTROL:
    router_rule("meta l4proto { udp, tcp } th dport != 9000-9199 drop")
result, text = finding(doctors("--dscp", "34", "--own-class", "--ports", "9000-9199"), "class")
verdict(result != "CHANGE", f"of a class that TCP shares, the doctor says: {result}: {text}")
