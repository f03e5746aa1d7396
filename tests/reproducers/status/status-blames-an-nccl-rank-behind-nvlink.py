#!/usr/bin/env -S python3 -B
"""Two hosts have two GPUs each. NCCL passes the ring within a host by NVLink, for which a pipe stands in, so ranks 1
and 3 only send through the plugin, and ranks 0 and 2 only receive. Rank 2 gets stuck. `status` says that healthy ranks
are stuck in the application, and no alert fires. CONTROL=1 gives each rank a host of its own."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
import os, time
from proxy import Communicator, is_done
rank, size = int(os.environ["RANK"]), 4
control = os.environ["CONTROL"] not in ("", "0")
sends, receives = control or rank % 2 == 1, control or rank % 2 == 0
nvlink = os.open(f"nvlink{rank // 2}", os.O_RDWR)
communicator = Communicator()
if receives:
    listener = communicator.listen(f"handle{rank}")
if sends:
    sender = communicator.connect(f"handle{(rank + 1) % size}")
    out = sender.register(200_000)
if receives:
    receiver = communicator.accept(listener)
    into = receiver.register(200_000)
for step in range(100):
    time.sleep(0.2)
    if (rank, step) == (2, 20):
        open("stuck", "w").close()
        time.sleep(200)
    for part in range(2 * (size - 1)):
        pending = [receiver.receive(into)] if receives else []
        pending += [sender.send(out)] if sends else []
        if not control:
            os.read(nvlink, 1) if sends else os.write(nvlink, b".")
        while pending := [request for request in pending if not is_done(request)]:
            time.sleep(0.002)
"""

start_prometheus()
hosts = make_hosts(4)
sh("mkfifo nvlink0 nvlink1")
time.sleep(1.2)  # An interface takes up to a second to count as running.
env = {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "job", "WORLD_SIZE": "4", "NCCL_SOCKET_IFNAME": "eth0"}
for rank in range(4):
    Process([*hosts[rank if CONTROL else rank // 2].split(), sys.executable, "-c", JOB], {**env, "RANK": str(rank)})
until(lambda: os.path.exists("stuck"), "rank 2 was stuck", 60)
time.sleep(35)
(job,) = status_jobs()
blamed = {rank["rank"] for finding in job["findings"] for rank in finding["ranks"]}
fired = sorted((alert["alertname"], alert["rank"]) for alert in firing_alerts())
verdict(blamed - {2} or not fired, f"rank 2 is stuck. status says: {summary(job)}; and these alerts fire: {fired}")
