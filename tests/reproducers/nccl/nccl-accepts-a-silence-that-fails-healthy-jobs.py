#!/usr/bin/env -S python3 -B
"""O11, X3. The NCCL plugin takes any TAKETURNS_SILENCE. With `0s`, which people write for "no limit", a healthy job
fails with ncclRemoteError, and the message blames a firewall or the peer in place of the variable. CONTROL=1 sets
`2s`."""

from lib.commands import *

JOB = """
import os, time
from proxy import Communicator, finish
rank = int(os.environ["RANK"])
communicator = Communicator()
listener = communicator.listen(f"handle{rank}")
sender, receiver = communicator.connect(f"handle{1 - rank}"), communicator.accept(listener, 5)
out, into = sender.register(1000), receiver.register(1000)
for _ in range(5):
    for request in receiver.receive(into), sender.send(out):
        finish(request, 5)
    time.sleep(0.3)
print("done", flush=True)
"""
env = {"TAKETURNS_SILENCE": "2s" if CONTROL else "0s", "NCCL_SOCKET_IFNAME": "lo"}
ranks = [Process([sys.executable, "-c", JOB], {**env, "RANK": str(rank)}) for rank in range(2)]
for rank in ranks:
    rank.wait()
errors = [rank.last_error for rank in ranks if "done" not in rank.out and "TAKETURNS_SILENCE" not in rank.last_error]
verdict(bool(errors), errors[0] if errors else "the job ran, or the error names the variable")
