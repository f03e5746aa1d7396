#!/usr/bin/env -S python3 -B
"""nic_rate is 100Mbit, as after a slip of the unit, and the doctor itself pushes many times that through the path.
It could not fill the path, so it says `unknown` and asks for no change. CONTROL=1 shapes the path to 400Mbit, which
it can fill."""

from lib.hosts import *

make_routed_hosts()
if CONTROL:
    sh("tc qdisc replace dev to-two root tbf rate 400mbit burst 70k limit 1m")
for _ in range(3):  # A busy machine can look like a full path, which hides the fault.
    said, text = finding(doctors("--nic-rate", "100Mbit"), "rate")
    if said != "CHANGE":
        break
verdict(said != "CHANGE", f"{said}: {text}")
