#!/usr/bin/env -S python3 -B
"""A job has a group and the NCCL plugin. Rank 1 gets stuck. Rank 2 waits for it under NCCL, and rank 0 in a barrier of
the group, as its file records. `status` says that rank 0 too is stuck in the application. CONTROL=1 has both wait in
the barrier."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
from proxy import Communicator, is_done
communicator = Communicator()
listener = communicator.listen(f"handle{rank}")
sender = communicator.connect(f"handle{(rank + 1) % size}")
receiver = communicator.accept(listener)
out, into = sender.register(200_000), receiver.register(200_000)
def finish(*pending):
    while pending := [request for request in pending if not is_done(request)]:
        time.sleep(0.002)
for step in range(20):
    time.sleep(0.1)
    finish(receiver.receive(into), sender.send(out))
    group.barrier()
if rank == 1:
    note("stuck")
    time.sleep(200)
if rank == 2 and not control:
    finish(receiver.receive(into))
group.barrier()
"""

start_prometheus()
hosts = make_hosts(3)
time.sleep(1.2)  # An interface takes up to a second to count as running.
start_job_on(hosts, JOB, NCCL_SOCKET_IFNAME="eth0")
until(lambda: os.path.exists("stuck"), "rank 1 was stuck", 60)
time.sleep(30)
said = [summary(job) for job in status_jobs()]
fired = sorted((alert["alertname"], alert["rank"]) for alert in firing_alerts())
verdict(said != ["hung, stuck [1]"], f"rank 1 is stuck. status says {said}, and these alerts fire: {fired}")
