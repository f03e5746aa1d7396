#!/usr/bin/env -S python3 -B
"""Rank 0 of gpt and of bert each stream checkpoints to one server, which has the same status folder. Then rank 1 of
gpt is killed, and rank 0 exits with an error. `status` shows neither job, but only "store: running". CONTROL=1 gives
the server no status folder."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

SERVER = """
import taketurns, threading
endpoint = taketurns.Endpoint(taketurns.Key.from_file("key"), "127.0.0.1:7900")
def serve(name):
    receiver = endpoint.open_receiver(name, timeout=1000)
    while True:
        receiver.commit(receiver.receive().end)
for name in "gpt", "bert":
    threading.Thread(target=serve, args=(name,)).start()
threading.Event().wait()
"""
JOB = """
name = os.environ["TAKETURNS_JOB"]
if rank == 0:
    own = taketurns.Endpoint(taketurns.Key.from_file("key"))
    sender = own.open_sender("127.0.0.1:7900", name)
for step in range(1000):
    time.sleep(0.2)
    if rank == 0 and step % 5 == 0:
        sender.send(bytes(100_000))
        sender.flush()
    if (name, rank, step) == ("gpt", 1, 30):
        note("killed")
        os.kill(os.getpid(), signal.SIGKILL)
    group.all_reduce(data, "sum")
"""

Process([python(), "-c", SERVER], {} if CONTROL else {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "store"})
gpt = start_job(JOB, 2, TAKETURNS_JOB="gpt")
start_job(JOB, 2, 7100, TAKETURNS_JOB="bert")
until(lambda: os.path.exists("killed"), "rank 1 was killed", 60)
time.sleep(45)
if gpt[0].code != 1:
    cannot(f"rank 0 of gpt has not failed: {gpt[0].err}")
seen = {job["name"]: f"{summary(job)}, {job['processes']} processes" for job in status_jobs()}
is_right = seen.get("gpt", "").startswith("failed") and seen.get("bert", "").startswith("running")
verdict(not is_right, f"gpt has failed and bert is healthy, and status says: {seen}")
