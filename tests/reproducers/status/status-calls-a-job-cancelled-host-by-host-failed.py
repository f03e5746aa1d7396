#!/usr/bin/env -S python3 -B
"""A healthy job is cancelled or preempted, and the signal reaches one of its hosts 0.2 s before the others. `status`
says that it failed because a rank died. CONTROL=1 stops all ranks at one moment."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
group.all_reduce(data, "sum")
note(f"began{rank}")
time.sleep(600)
"""

first, *others = start_job_on(make_hosts(3), JOB, TORCHELASTIC_RUN_ID="run")
until(lambda: all(os.path.exists(f"began{rank}") for rank in range(3)), "the job ran", 60)
time.sleep(4.5)
for rank in others if CONTROL else []:
    rank.child.send_signal(signal.SIGSTOP)
first.child.send_signal(signal.SIGTERM)
began = time.monotonic()
time.sleep(0.2)
for rank in others:
    rank.child.send_signal(signal.SIGSTOP)
if time.monotonic() - began > 0.7:
    cannot("the others ran on for so long that they could confirm a death")
for rank in others:
    rank.kill()
time.sleep(15)
(job,) = status_jobs()
verdict(job["state"] != "unknown", f"all ranks were stopped from outside, and status says: {summary(job)}")
