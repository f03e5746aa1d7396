#!/usr/bin/env -S python3 -B
"""The path loses 20% of its large packets and none of the small, as a bad cable tends to. The doctor reports no
loss, takes its load's losses for a full link, and advises a tiny nic_rate. CONTROL=1 loses small packets too."""

from lib.hosts import *

make_routed_hosts()
router_rule(f"ip saddr {ADDRESSES['one']} {'' if CONTROL else 'ip length > 1000'} numgen random mod 100 < 20 drop")
doctor = doctors()
print("rate:", *finding(doctor, "rate"))
said, text = finding(doctor, "loss")
verdict(said != "CHANGE", f"doctor exited {doctor.code}; loss is {said}: {text}")
