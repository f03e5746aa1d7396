#!/usr/bin/env -S python3 -B
"""The ranks are forked `multiprocessing` workers, which end with _exit(). Each finishes all its calls, rank 0 then
saves a checkpoint, and all exit 0. `status` says that the job has failed, because a rank "died, and the other ranks
were then stopped". CONTROL=1 closes each group first."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
import multiprocessing, os, sys, time
from array import array
import taketurns
members = os.environ["MEMBERS"].split()
def work(rank):
    global endpoint, group  # As PyTorch's default group is.
    endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank])
    group = taketurns.Group(endpoint, rank, members)
    for step in range(10):
        time.sleep(0.1)
        group.all_reduce(array("f", [0]) * 10_000, "sum")
    if os.environ["CONTROL"] not in ("", "0"):
        group.close()
    time.sleep(3 if rank == 0 else 0)
workers = [multiprocessing.get_context("fork").Process(target=work, args=(rank,)) for rank in range(2)]
for worker in workers:
    worker.start()
for worker in workers:
    worker.join()
sys.exit(any(worker.exitcode for worker in workers))
"""

(parent,) = start_job(JOB, 1, prelude="", MEMBERS="127.0.0.1:7000 127.0.0.1:7001")
if parent.wait(60) != 0:
    cannot(f"the job did not succeed: {parent.err}")
time.sleep(15)
said = summary(status_jobs()[0])
verdict("failed" in said, f"every rank exited 0, and status says: {said}")
