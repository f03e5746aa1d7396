#!/usr/bin/env -S python3 -B
"""One job broadcasts its weights, and another sends them from one rank to the other. Each takes about 30 s at the full
rate of its link, and succeeds. After 15 s, `status` says that the first is hung and that the second is in a deadlock,
while it draws both as sending. CONTROL=1 moves the same bytes in ten calls."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
calls = 10 if control else 1
weights = bytearray(70_000_000 // calls)
group.barrier()
note("{0}-began")
for _ in range(calls):
    {1}
"""
CALLS = {
    "broadcast": "group.broadcast(weights, 0)",
    "send": "group.receive(weights, 0, tag=1) if rank else group.send(weights, 1, tag=1)",
}

ranks = []
for net, (name, call) in enumerate(CALLS.items()):
    hosts = make_hosts(2, net)
    shape(hosts[0], "20mbit")
    ranks += start_job_on(hosts, JOB.format(name, call), net, TAKETURNS_JOB=name)
until(lambda: all(os.path.exists(f"{name}-began") for name in CALLS), "the jobs ran")
time.sleep(22)
jobs = status_jobs()
if any(rank.wait(40) != 0 for rank in ranks):
    cannot(f"a job did not succeed: {[rank.last_error for rank in ranks]}")
said = {job["name"]: summary(job) for job in jobs}
verdict(any(job["state"] != "running" for job in jobs), f"both jobs succeeded, and after 22 s status said: {said}")
