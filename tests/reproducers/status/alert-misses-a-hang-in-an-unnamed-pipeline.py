#!/usr/bin/env -S python3 -B
"""No launcher has named a pipeline, whose stages have a group for each link. Stage 2 gets stuck. `status` names it, but
TaketurnsRankHung does not fire, since the label `run` is each rank's own first group. CONTROL=1 sets TAKETURNS_JOB."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
links = {
    first: taketurns.Group(endpoint, rank - first, members[first : first + 2], name=f"link{first}")
    for first in (rank - 1, rank)
    if 0 <= first < size - 1
}
for step in range(100):
    time.sleep(0.1)
    if (rank, step) == (2, 20):
        note("stuck")
        time.sleep(200)
    if rank > 0:
        links[rank - 1].receive(data, 0, 0)
    if rank < size - 1:
        links[rank].send(data, 1, 0)
        links[rank].receive(data, 1, 0)
    if rank > 0:
        links[rank - 1].send(data, 0, 0)
"""

start_prometheus()
prelude = PRELUDE.replace("group = taketurns.Group(endpoint, rank, members)", "")
start_job(JOB, 3, prelude=prelude, TAKETURNS_JOB="job" if CONTROL else "")
until(lambda: os.path.exists("stuck"), "stage 2 was stuck", 60)
time.sleep(35)
fired = sorted((alert["alertname"], alert["rank"]) for alert in firing_alerts())
verdict(
    fired != [("TaketurnsRankHung", "2")], f"status says: {summary(status_jobs()[0])}; and these alerts fire: {fired}"
)
