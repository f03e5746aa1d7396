#!/usr/bin/env -S python3 -B
"""A job runs under `srun --kill-on-bad-exit`, and exports RANK=$SLURM_PROCID for PyTorch's env://. Rank 1 dies, and
the others are stopped 3 s later, while they compute. `status` says `unknown`, since RANK without torchrun's id counts
as unsupervised. CONTROL=1 leaves RANK unset."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(20):
    time.sleep(0.1)
    group.all_reduce(data, "sum")
if rank == 1:
    os.kill(os.getpid(), signal.SIGKILL)
time.sleep(100)
"""
SLURM = """
import os
os.environ.update(SLURM_PROCID=os.environ["RANK"], SLURM_NTASKS="3", SLURM_JOB_ID="7")
"""

prelude = PRELUDE.replace("endpoint =", 'if control: del os.environ["RANK"]\nendpoint =')
ranks = start_job(JOB, 3, prelude=SLURM + prelude)
if ranks[1].wait(60) != -9:
    cannot(f"rank 1 did not die: {ranks[1].err}")
time.sleep(3)
for rank in ranks:
    rank.kill()
time.sleep(15)
said = summary(status_jobs()[0])
verdict(said != "failed, dead [1]", f"rank 1 died 3 s before the others were stopped, and status says: {said}")
