#!/usr/bin/env -S python3 -B
"""Four equal ranks compute for 0.3 s a step, and overlap each sum with the next step. Rank 1 starts 0.15 s late. It
holds nobody up, but the others' sums stay unfinished for longer than its own. That counts as waiting, so `status` calls
it a straggler for good, whose computing takes twice as long.
CONTROL=1 starts them together."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
group.barrier()
start = time.monotonic() + 0.15 * (rank == 1 and not control)
pending, waited = None, 0
for step in range(1000):
    time.sleep(max(0, start + 0.3 * (step + 1) - time.monotonic()))
    began = time.monotonic()
    if pending:
        pending.wait()
    waited += time.monotonic() - began
    note(f"waited-{rank}", waited)
    pending = group.all_reduce(data, "sum", wait=False)
"""

start_job(JOB, 4)
time.sleep(30)
job = status_jobs()[0]
waited = max(float(read(f"waited-{rank}")) for rank in range(4))
if waited > 1:
    cannot(f"a rank did wait, for {waited:.1f} s")
said = " ".join([summary(job), *(finding["text"] for finding in job["findings"])])
verdict(said != "running", f"the ranks are equal, none waited over {waited:.2f} s in all, and status says: {said}")
