#!/usr/bin/env -S python3 -B
"""A job of release 0.4 has ended, and its files stay in the folder for a day. The help text of
taketurns_rank_current_wait_seconds has changed since, so node_exporter drops that series from every file of the new
release. TaketurnsRankHung then never fires. CONTROL=1 runs the first job on this release too."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
group.barrier()
if os.environ["TAKETURNS_JOB"] == "job":
    note("began")
    time.sleep(200 if rank == 1 else 0)
    group.barrier()
"""

sh("hostname gpu01")  # The files are read in the order of their names, and the first decides.
os.environ |= {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "yesterday", "WORLD_SIZE": "2"}
os.environ["MEMBERS"] = "127.0.0.1:7100 127.0.0.1:7101"
earlier = []
for rank in "01":
    os.environ["RANK"] = rank
    earlier.append(start_python(T if CONTROL else release("0.4"), PRELUDE + JOB))
if any(rank.wait() != 0 for rank in earlier):
    cannot(f"the first job failed: {earlier[0].err}")
sh("hostname gpu02")
start_prometheus()
start_job(JOB, 2)
until(lambda: os.path.exists("began"), "the job ran", 60)
time.sleep(35)
fired = sorted((alert["alertname"], alert["rank"]) for alert in firing_alerts())
series = query('taketurns_rank_current_wait_seconds{training_job="job"}')
verdict(
    not fired, f"35 s into the hang, {len(series)} of 2 ranks have a series of waits, and these alerts fire: {fired}"
)
