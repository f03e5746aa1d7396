#!/usr/bin/env -S python3 -B
"""A rank of a job under torchrun is killed, as by the kernel when memory runs out. torchrun then ends the other rank.
`status` has no finding. It says that the job runs and that no rank holds it up, and later that it has ended, as it does
of a job that succeeded. CONTROL=1 starts the ranks without torchrun, and `status` then names the dead rank."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
import os, time, torch, torch.distributed as dist
dist.init_process_group("taketurns")
for step in range(100):
    if (dist.get_rank(), step) == (1, 10):
        open("killed", "w").close()
        os.kill(os.getpid(), 9)
    time.sleep(0.3)
    dist.all_reduce(torch.zeros(10_000))
"""

if CONTROL:
    launched = start_job(JOB, 2, prelude="", MASTER_ADDR="127.0.0.1", MASTER_PORT="29500")
else:
    write("job.py", JOB)
    torchrun = [python(), "-m", "torch.distributed.run", "--master-addr", "127.0.0.1", "--nproc-per-node", "2"]
    launched = [Process([*torchrun, "job.py"], {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "job"})]
until(lambda: os.path.exists("killed"), "the rank was killed", 55)
until(lambda: all(process.code is not None for process in launched), "the job had failed", 10)
first = summary(status_jobs()[0])
time.sleep(20)
last = summary(status_jobs()[0])
verdict(last != "failed, dead [1]", f"rank 1 was killed, and status says at once: {first}; and 20 s later: {last}")
