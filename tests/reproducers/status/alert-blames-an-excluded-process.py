#!/usr/bin/env -S python3 -B
"""A job excludes rank 0, which runs on, and the survivors then deadlock. TaketurnsRankHung names the excluded process
under its old number, and TaketurnsAllRanksWait stays silent. CONTROL=1 lets that process exit."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
group.all_reduce(data, "sum")
try:
    group = group.shrink([0])
except taketurns.Error:
    time.sleep(0 if control else 600)
    sys.exit()
group.all_reduce(data, "sum")
note("began")
group.receive(data, 1) if group.rank == 2 else group.barrier()
"""

start_prometheus()
start_job(JOB, 4)
until(lambda: os.path.exists("began"), "the job had shrunk")
time.sleep(40)
alerts = sorted((alert["alertname"], alert.get("rank", "")) for alert in firing_alerts())
verdict({name for name, _ in alerts} != {"TaketurnsAllRanksWait"}, f"in the survivors' deadlock, these fire: {alerts}")
