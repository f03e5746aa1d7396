#!/usr/bin/env -S python3 -B
"""A job uses "cpu:taketurns,cuda:nccl", so each process has a group and the plugin. Each of them writes files of its
own. `status` shows two jobs, and when rank 1 gets stuck before an NCCL call, TaketurnsRankHung fires for every rank,
since their groups are idle. CONTROL=1 leaves the group out."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
import os, time
import torch.distributed as dist
import taketurns_torch
from proxy import Communicator, is_done
rank, size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
if os.environ["CONTROL"] in ("", "0"):
    dist.init_process_group("taketurns", f"file://{os.getcwd()}/store", world_size=size, rank=rank)
    dist.barrier()
communicator = Communicator()
listener = communicator.listen(f"handle{rank}")
sender = communicator.connect(f"handle{(rank + 1) % size}", limit=100)
receiver = communicator.accept(listener, 100)
out, into = sender.register(200_000), receiver.register(200_000)
for step in range(100):
    time.sleep(0.2)
    if (rank, step) == (1, 20):
        open("stuck", "w").close()
        time.sleep(200)
    for part in range(2 * (size - 1)):
        pending = [receiver.receive(into), sender.send(out)]
        while pending := [request for request in pending if not is_done(request)]:
            time.sleep(0.002)
"""

start_prometheus()
hosts = make_hosts(3)
time.sleep(1.2)  # An interface takes up to a second to count as running.
env = {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "job", "WORLD_SIZE": "3", "NCCL_SOCKET_IFNAME": "eth0"}
for rank, host in enumerate(hosts):
    Process([*host.split(), python(), "-c", JOB], {**env, "RANK": str(rank)})
until(lambda: os.path.exists("stuck"), "rank 1 was stuck", 120)
time.sleep(35)
blamed = sorted({alert["rank"] for alert in firing_alerts() if alert["alertname"] == "TaketurnsRankHung"})
said = {job["name"]: summary(job) for job in status_jobs()}
verdict(blamed != ["1"] or len(said) != 1, f"rank 1 is stuck. status says {said}, and the alerts blame ranks {blamed}")
