#!/usr/bin/env -S python3 -B
"""The router drops packets with the acks' DSCP: from a quarter of the ports, as one bad ECMP path would, and then
30% of them at random, as a policer on that class would. The doctor says that the mark arrives intact. CONTROL=1
drops all of them."""

from lib.hosts import *

make_routed_hosts()
missed = []
for part in [""] if CONTROL else ["udp sport & 3 == 1", "numgen random mod 100 < 30"] * 2:
    sh("nft flush ruleset")
    router_rule(f"ip dscp cs6 {part} drop")
    doctor = doctors("--no-load")
    if "CHANGE" not in [finding(doctor, topic)[0] for topic in ("DSCP", "loss", "ports")]:
        missed.append(part)
verdict(missed, f"runs that asked for no change although marked packets are dropped: {len(missed)} {missed}")
