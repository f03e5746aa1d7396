#!/usr/bin/env -S python3 -B
"""A scenario is played twice on two hosts, and the audit is given one folder of each run, as when one host's folder
was not fetched again. It should exit 3, but reports broken delivery. CONTROL=1 gives it the folders of one run."""

from lib.two_jobs import *

write(
    "scenario.toml",
    """duration = "4s"
[fabric]
nic = "20Mbit"
leaf_spine = { racks = 8, spines = 2, uplink = "20Mbit" }
[[job]]
name = "ring"
workers = ["rack0", "rack1", "rack2", "rack3", "rack4", "rack5", "rack6", "rack7"]
pattern = "ring"
compute = "100ms"
burst = "100KB"
""",
)
for run in "ab":
    hosts = [start_host(index, "scenario.toml", f"{run}{index}") for index in (0, 1)]
    if [host.wait() for host in hosts] != [0, 0] or not (has_bursts(f"{run}0", 1) and has_bursts(f"{run}1", 1)):
        cannot(f"the run did not use both hosts: {[host.err for host in hosts]}")
audit = taketurns("audit", "a0", "a1" if CONTROL else "b1")
verdict(
    audit.code == 1 if CONTROL else audit.code != 3,
    f"audit exited {audit.code}; promises 1 to 3: {[outcome(audit, n) for n in (1, 2, 3)]}",
)
