#!/usr/bin/env -S python3 -B
"""A job has a group and the NCCL plugin. One rank aborts a communicator, so a peer's receive fails, and the job goes on
with another communicator. `status` still says `failed` 45 s later, since it counts no NCCL traffic as work once a
process has a group. CONTROL=1 makes no group."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
from proxy import Communicator, NetError, is_done
if not control:
    group = taketurns.Group(taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank]), rank, members)
    group.barrier()
communicator = Communicator()
listener = communicator.listen(f"handle{rank}")
sender = communicator.connect(f"handle{(rank + 1) % size}")
receiver = communicator.accept(listener)
out, into = sender.register(200_000), receiver.register(200_000)
def finish(*pending):
    while pending := [request for request in pending if not is_done(request)]:
        time.sleep(0.002)
if rank == 0:
    aborted = communicator.accept(communicator.listen("aborted"))
    try:
        finish(aborted.receive(aborted.register(1000)))
    except NetError:
        open("failed", "w").close()
else:
    aborted = communicator.connect("aborted")
    time.sleep(1)
    aborted.close()
for step in range(1000):
    time.sleep(0.2)
    finish(receiver.receive(into), sender.send(out))
"""

hosts = make_hosts(2)
time.sleep(1.2)  # An interface takes up to a second to count as running.
members = " ".join(f"10.0.0.{rank + 1}:7000" for rank in range(2))
env = {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "job", "WORLD_SIZE": "2", "NCCL_SOCKET_IFNAME": "eth0"}
for rank, host in enumerate(hosts):
    text = PRELUDE.split("endpoint =")[0] + JOB
    Process([*host.split(), python(), "-c", text], {**env, "RANK": str(rank), "MEMBERS": members})
until(lambda: os.path.exists("failed"), "a receive failed", 30)
time.sleep(45)
said = [summary(job) for job in status_jobs()]
verdict(any("failed" in each for each in said), f"the job has trained for 45 s since, and status says: {said}")
