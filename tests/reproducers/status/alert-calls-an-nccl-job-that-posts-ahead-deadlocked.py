#!/usr/bin/env -S python3 -B
"""Each rank of a healthy NCCL job posts its receive, computes for a minute, and then sends. `status` says that it runs,
but the critical TaketurnsAllRanksWait calls it a deadlock. CONTROL=1 posts the receive after the computing."""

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
for step in range(100):
    ahead = None if control else receiver.receive(into)
    if step == 10:
        note("computes")
    time.sleep(60 if step == 10 else 0.1)
    finish(ahead or receiver.receive(into), sender.send(out))
"""

start_prometheus()
hosts = make_hosts(3)
time.sleep(1.2)  # An interface takes up to a second to count as running.
prelude = PRELUDE.split("members =")[0] + "def note(name): open(name, 'w').close()\n"
env = {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "job", "WORLD_SIZE": "3", "NCCL_SOCKET_IFNAME": "eth0"}
for rank, host in enumerate(hosts):
    Process([*host.split(), python(), "-c", prelude + JOB], {**env, "RANK": str(rank)})
until(lambda: os.path.exists("computes"), "the job ran", 60)
time.sleep(40)
fired = sorted((alert["alertname"], alert["rank"]) for alert in firing_alerts())
verdict(fired, f"status says: {summary(status_jobs()[0])}; and these alerts fire: {fired}")
