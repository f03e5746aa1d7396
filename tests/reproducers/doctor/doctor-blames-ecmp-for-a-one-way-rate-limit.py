#!/usr/bin/env -S python3 -B
"""O1 and O4: a router limits UDP in one direction only. For the other direction, whose probes arrive and whose answers
are lost, the doctor blames a dead ECMP path. judge_ports() knows a rate limit only by Direction::probes_lost(), which
leaves out lost answers. The doctor also takes half a minute. CONTROL=1 sets no limit."""

import time

from lib.rig import CONTROL, cannot, play, sh
from lib.routed import doctors, finding, make_hosts


def script():
    make_hosts("200mbit")
    if not CONTROL:
        sh("nft add table ip t && nft add chain ip t f '{ type filter hook forward priority 0; }'")
        sh("nft add rule ip t f iifname to-two meta l4proto udp limit rate over 60/second drop")
    began = time.monotonic()
    listening, connecting = doctors("--no-load")
    listening.wait(55)
    connecting.wait()
    ports = finding(connecting, "one", "ports")
    if not ports:
        cannot(f"the doctor said nothing of ports: {connecting.err}")
    return "ECMP" in ports, f"after {time.monotonic() - began:.0f} s: {ports}"


play(script)
