#!/usr/bin/env -S python3 -B
"""Under torchrun's variables, all ranks finish training. Ranks 1 and 2 exit 0, and rank 0 is killed 3 s later, while it
writes the last checkpoint. `status` says that the job failed because a healthy rank "exited first". CONTROL=1 keeps
the others until rank 0 has died, and then stops them."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(20):
    time.sleep(0.1)
    group.all_reduce(data, "sum")
if rank == 0:
    time.sleep(3)
    os.kill(os.getpid(), signal.SIGKILL)
if control:
    time.sleep(6)
    os.kill(os.getpid(), signal.SIGKILL)
group.close()
"""

ranks = start_job(JOB, 3, TORCHELASTIC_RUN_ID="run")
if [rank.wait(60) for rank in ranks] != ([-9] * 3 if CONTROL else [-9, 0, 0]):
    cannot(f"the ranks did not end as planned: {ranks[1].err}")
time.sleep(15)
(job,) = status_jobs()
blamed = {rank["rank"] for finding in job["findings"] for rank in finding["ranks"]}
texts = [finding["text"] for finding in job["findings"]]
verdict(blamed - {0}, f"only rank 0 died by itself, and status says: {summary(job)} {texts}")
