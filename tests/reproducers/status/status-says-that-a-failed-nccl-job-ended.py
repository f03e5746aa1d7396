#!/usr/bin/env -S python3 -B
"""U1. A cut outlasts the silence, so the requests of every rank fail under the NCCL plugin, and the ranks exit. Their
files hold the errors, but `status` shows the job like one that succeeded. CONTROL=1 kills rank 1 instead."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.nccl_ring import *

ranks = start_ring(TAKETURNS_SILENCE="3s")
ranks[1].kill() if CONTROL else sh("ip link set h1 nomaster")
until(lambda: all(rank.code is not None for rank in ranks) and "NetError" in ranks[0].err, "the job failed")
time.sleep(14)
job, _, summary = job_status()
verdict(job["state"] != "failed", f"after all its ranks failed, the job is {summary}")
