#!/usr/bin/env -S python3 -B
"""Two of a ring's six hosts send at a tenth of the others' rate. `status` finds neither, and says that no rank holds
the job up, since the slow paths have no host in common. CONTROL=1 slows only one host, which is then found."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
gradients = array("f", [0]) * 250_000
for step in range(200):
    time.sleep(0.2)
    group.all_reduce(gradients, "sum")
    note("step", step)
"""

slow = {1} if CONTROL else {1, 4}
hosts = make_hosts(6)
for number, host in enumerate(hosts):
    sh(f"{host} tc qdisc add dev eth0 root tbf rate {40 if number in slow else 400}mbit burst 32k latency 500ms")
start_job_on(hosts, JOB)
until(lambda: os.path.exists("step"), "the job ran")
time.sleep(25)
(job,) = status_jobs()
named = {rank["rank"] for finding in job["findings"] if finding["kind"] == "slow_nic" for rank in finding["ranks"]}
verdict(slow - named, f"the hosts of ranks {sorted(slow)} are slow, and status says: {summary(job)}")
