#!/usr/bin/env -S python3 -B
"""Two jobs have no TAKETURNS_JOB, so both are named after their program. One hangs, while all ranks of the other
evaluate their model. `status` tells them apart, but the critical TaketurnsRankHung fires for every rank of the healthy
job too. CONTROL=1 gives the jobs different names."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
group.barrier()
note(f"began-{os.environ['PART']}")
if os.environ["PART"] == "healthy" or rank == 1:
    time.sleep(200)
group.barrier()
"""

start_prometheus()
jobs = {
    part: start_job(JOB, 2, port, PART=part, TAKETURNS_JOB=part if CONTROL else "")
    for part, port in (("hung", 7000), ("healthy", 7100))
}
until(lambda: os.path.exists("began-hung") and os.path.exists("began-healthy"), "both jobs ran", 60)
time.sleep(35)
named = {int(alert["process"].split("-")[0]) for alert in firing_alerts() if alert["alertname"] == "TaketurnsRankHung"}
if jobs["hung"][1].child.pid not in named:
    cannot("no alert names the rank that is stuck")
blamed = [number for number, rank in enumerate(jobs["healthy"]) if rank.child.pid in named]
said = [summary(job) for job in status_jobs()]
verdict(blamed, f"status says {said}, and the alerts call these ranks of the healthy job hung: {blamed}")
