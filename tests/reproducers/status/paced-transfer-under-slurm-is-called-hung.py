#!/usr/bin/env -S python3 -B
"""A batch script runs a healthy `send --every 60s` and its `recv`, which inherit SLURM_PROCID=0 and SLURM_NTASKS.
`status` says that the job is hung and rank 0 is stuck, and TaketurnsRankHung fires. CONTROL=1 unsets those two."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

write("data", os.urandom(3 * MB))
env = {"TAKETURNS_STATUS_DIR": "status", "SLURM_JOB_ID": "7"}
if not CONTROL:
    env |= {"SLURM_PROCID": "0", "SLURM_NTASKS": "4"}
start_prometheus()
receiver, sender = recv(env=env, timeout="30s"), send("--burst", "2MB", "--every", "60s", env=env, timeout="30s")
time.sleep(40)
seen = [summary(job) for job in status_jobs()]
fired = sorted((alert["alertname"], alert.get("rank")) for alert in firing_alerts())
if (sender.wait(), receiver.wait()) != (0, 0) or not same("data", "copy"):
    cannot("the transfer was not healthy")
verdict(seen != ["running"] or fired, f"in a healthy transfer, status says {seen}, and these alerts fire: {fired}")
