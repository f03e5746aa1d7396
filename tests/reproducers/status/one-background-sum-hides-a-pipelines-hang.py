#!/usr/bin/env -S python3 -B
"""A pipeline's background thread sums 100 figures once, in a group of its own, while the main threads wait for their
input. Those receives then count as a listener's for good. When stage 0 later gets stuck, `status` says `running`, and
no alert fires. CONTROL=1 leaves the sum out."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
figures = taketurns.Group(endpoint, rank, members, name="figures")
def report():
    time.sleep(1.2)
    figures.all_reduce(array("f", [0]) * 100, "sum")
group.barrier()
if not control:
    threading.Thread(target=report).start()
for step in range(100):
    if rank == 0:
        if step == 10:
            note("stuck")
            time.sleep(200)
        time.sleep(0.5)
    else:
        group.receive(data, rank - 1, 0)
    if rank < size - 1:
        group.send(data, rank + 1, 0)
"""

start_prometheus()
start_job(JOB, 3)
until(lambda: os.path.exists("stuck"), "stage 0 was stuck", 60)
time.sleep(35)
said = summary(status_jobs()[0])
fired = sorted((alert["alertname"], alert["rank"]) for alert in firing_alerts())
verdict(said != "hung, stuck [0]" or not fired, f"35 s into the hang, status says: {said}; and these fire: {fired}")
