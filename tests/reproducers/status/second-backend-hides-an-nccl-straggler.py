#!/usr/bin/env -S python3 -B
"""A job trains under NCCL, and has a group for a barrier every 100 steps. Rank 1 computes for 50% longer than the
others. `status` looks only at the group's waits, and finds no straggler. CONTROL=1 makes no group."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
from proxy import Communicator, is_done
if not control:
    group = taketurns.Group(taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank]), rank, members)
communicator = Communicator()
listener = communicator.listen(f"handle{rank}")
sender = communicator.connect(f"handle{(rank + 1) % size}")
receiver = communicator.accept(listener)
out, into = sender.register(200_000), receiver.register(200_000)
def finish(*pending):
    while pending := [request for request in pending if not is_done(request)]:
        time.sleep(0.002)
for step in range(1000):
    if step % 100 == 0 and not control:
        group.barrier()
    time.sleep(0.45 if rank == 1 else 0.3)
    for part in range(2 * (size - 1)):
        finish(receiver.receive(into), sender.send(out))
    if step == 60:
        open("ran", "w").close()
"""

hosts = make_hosts(3)
time.sleep(1.2)  # An interface takes up to a second to count as running.
members = " ".join(f"10.0.0.{rank + 1}:7000" for rank in range(3))
env = {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "job", "WORLD_SIZE": "3", "NCCL_SOCKET_IFNAME": "eth0"}
for rank, host in enumerate(hosts):
    text = PRELUDE.split("endpoint =")[0] + JOB
    Process([*host.split(), python(), "-c", text], {**env, "RANK": str(rank), "MEMBERS": members})
until(lambda: os.path.exists("ran"), "the job ran", 70)
said = [summary(job) for job in status_jobs()]
verdict(not any("straggler [1]" in each for each in said), f"rank 1 is 50% slower, and status says: {said}")
