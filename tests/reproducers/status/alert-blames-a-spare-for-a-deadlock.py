#!/usr/bin/env -S python3 -B
"""A spare process waits in `Group.join`, as docs/shrinking.md describes, and the job's members deadlock. `status` says
so. The spare's file shows no wait, so TaketurnsAllRanksWait stays silent, and TaketurnsRankHung says that the job waits
for the spare.
CONTROL=1 starts no spare."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(10):
    time.sleep(0.1)
    group.all_reduce(data, "sum")
note("began")
group.receive(data, 1) if rank == 2 else group.barrier()
"""
SPARE = """
import taketurns
taketurns.Group.join(taketurns.GroupEndpoint(taketurns.Key.from_file("key"), "127.0.0.1:7100"), "127.0.0.1:7000")
"""

start_prometheus()
start_job(JOB, 3)
until(lambda: os.path.exists("began"), "the job had begun")
if not CONTROL:
    Process([python(), "-c", SPARE], {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "job"})
time.sleep(40)
if (said := summary(status_jobs()[0])) != "hung, deadlock [1, 2]":
    cannot(f"status says: {said}")
alerts = sorted((alert["alertname"], alert.get("rank", "the spare")) for alert in firing_alerts())
kinds = {name for name, _ in alerts}
verdict(kinds != {"TaketurnsAllRanksWait"}, f"the members are in a deadlock, and these fire: {alerts}")
