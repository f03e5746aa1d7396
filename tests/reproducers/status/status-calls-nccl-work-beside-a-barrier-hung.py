#!/usr/bin/env -S python3 -B
"""A job has a group and the NCCL plugin. Rank 0 waits in a barrier of the group, while ranks 1 and 2 evaluate under
NCCL, with a call every 2 s. `status` says that the job is hung, since it counts no NCCL traffic as work once a process
has a group. CONTROL=1 evaluates through a group."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
from proxy import Communicator, is_done
if rank > 0:
    pair = taketurns.Group(endpoint, rank - 1, members[1:], name="pair")
    communicator = Communicator()
    listener = communicator.listen(f"handle{rank}")
    sender = communicator.connect(f"handle{3 - rank}")
    receiver = communicator.accept(listener)
    out, into = sender.register(200_000), receiver.register(200_000)
group.barrier()
note("began")
for step in range(100 if rank > 0 else 0):
    time.sleep(2)
    pending = [] if control else [receiver.receive(into), sender.send(out)]
    while pending := [request for request in pending if not is_done(request)]:
        time.sleep(0.002)
    if control:
        pair.all_reduce(data, "sum")
group.barrier()
"""

start_prometheus()
hosts = make_hosts(3)
time.sleep(1.2)  # An interface takes up to a second to count as running.
start_job_on(hosts, JOB, NCCL_SOCKET_IFNAME="eth0")
until(lambda: os.path.exists("began"), "the job ran", 60)
time.sleep(25)
said = []
for _ in range(8):
    time.sleep(1.3)
    said += [summary(job) for job in status_jobs()]
fired = sorted((alert["alertname"], alert["rank"]) for alert in firing_alerts())
verdict(any("hung" in each for each in said), f"status says {said}, and these alerts fire: {fired}")
