#!/usr/bin/env -S python3 -B
"""A healthy job is cancelled or preempted: each rank gets SIGTERM, 30 ms apart, although they share a host. The
job should be `unknown`. `status` says that it failed because a rank died. CONTROL=1 stops all ranks at one moment."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
group.all_reduce(data, "sum")
note("began")
while True:
    time.sleep(2)
    group.all_reduce(data, "sum")
"""

ranks = start_job(JOB, 3, TORCHELASTIC_RUN_ID="run")
until(lambda: os.path.exists("began"), "the job ran", 60)
time.sleep(4.5)
for rank in ranks if CONTROL else []:
    rank.child.send_signal(signal.SIGSTOP)
for rank in ranks:
    rank.child.send_signal(signal.SIGKILL if CONTROL else signal.SIGTERM)
    time.sleep(0.03)
time.sleep(15)
(job,) = status_jobs()
texts = [finding["text"] for finding in job["findings"]]
verdict(job["state"] != "unknown", f"all ranks were stopped from outside, and status says: {summary(job)} {texts}")
