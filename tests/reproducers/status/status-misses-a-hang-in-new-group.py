#!/usr/bin/env -S python3 -B
"""In a PyTorch job, rank 1 gets stuck in its own code, and rank 0 waits for it in `new_group`. `status` says that the
job is running and that no rank holds it up. CONTROL=1 has rank 0 wait in a barrier, and `status` then names rank 1."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
import os, time, torch.distributed as dist
dist.init_process_group("taketurns")
dist.barrier()
if dist.get_rank() == 1:
    open("stuck", "w").close()
    time.sleep(80)
if os.environ["CONTROL"] not in ("", "0"):
    dist.barrier()
dist.barrier(dist.new_group([0, 1]))
"""

start_job(JOB, 2, prelude="", MASTER_ADDR="127.0.0.1", MASTER_PORT="29500")
until(lambda: os.path.exists("stuck"), "rank 1 was stuck", 50)
time.sleep(30)
(job,) = status_jobs()
verdict(summary(job) != "hung, stuck [1]", f"the job has waited 30 s for rank 1, and status says: {summary(job)}")
