#!/usr/bin/env -S python3 -B
"""NCCL before 2.28 aborts a communicator while it connects, and never tells the plugin. The job goes on with a new one.
Rank 0's file shows that wait for good, so whenever the job computes for 15 s, `status` and TaketurnsRankHung blame rank
1. CONTROL=1 leaves the aborted connection out."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
import contextlib, os, time
from proxy import Communicator, call, finish, hear, tell
rank = int(os.environ["RANK"])
communicator = Communicator()
if rank == 1:
    call("close_listener", communicator.listen("aborted"))
    tell("closed")
elif os.environ["CONTROL"] in ("", "0"):
    hear("closed")
    with contextlib.suppress(TimeoutError):
        communicator.connect("aborted", limit=1)
listener = communicator.listen(f"handle{rank}")
sender = communicator.connect(f"handle{1 - rank}")
receiver = communicator.accept(listener)
out, into = sender.register(200_000), receiver.register(200_000)
for step in range(20):
    time.sleep(0.1)
    for request in receiver.receive(into), sender.send(out):
        finish(request)
open("computes", "w").close()
time.sleep(100)
"""

start_prometheus()
hosts = make_hosts(2)
time.sleep(1.2)  # An interface takes up to a second to count as running.
env = {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "job", "WORLD_SIZE": "2", "NCCL_SOCKET_IFNAME": "eth0"}
for rank, host in enumerate(hosts):
    Process([*host.split(), sys.executable, "-c", JOB], {**env, "RANK": str(rank), "NET_VERSION": "8"})
until(lambda: os.path.exists("computes"), "the job ran", 40)
time.sleep(30)
said = summary(status_jobs()[0])
fired = sorted((alert["alertname"], alert["rank"]) for alert in firing_alerts())
verdict(said != "running" or fired, f"both ranks compute. status says: {said}; and these alerts fire: {fired}")
