#!/usr/bin/env -S python3 -B
"""Rank 2 gets stuck, while a thread of each rank passes heartbeats around the job's own group. `status` takes those for
work, and says that the job runs. CONTROL=1 gives them a group of their own."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
side = taketurns.Group(endpoint, rank, members, name="side") if control else group
def beat():
    while True:
        time.sleep(1)
        heard = side.receive(bytearray(8), (rank - 1) % size, 7, wait=False)
        side.send(bytes(8), (rank + 1) % size, 7)
        heard.wait()
threading.Thread(target=beat, daemon=True).start()
for step in range(100):
    if (rank, step) == (2, 10):
        note("stuck")
        time.sleep(100)
    group.all_reduce(data, "sum")
"""

start_job(JOB, 3)
until(lambda: os.path.exists("stuck"), "rank 2 was stuck", 60)
time.sleep(30)
said = summary(status_jobs()[0])
verdict(said != "hung, stuck [2]", f"rank 2 is stuck, and status says: {said}")
