#!/usr/bin/env -S python3 -B
"""Two hosts each run a job of two ranks on 127.0.0.1:7000 and :7001, with names of their own and one status folder.
A rank of bert gets stuck. `status` shows no bert, and calls the healthy gpt hung. CONTROL=1 gives bert other ports."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
for step in range(1000):
    time.sleep(0.2)
    if (os.environ["TAKETURNS_JOB"], rank, step) == ("bert", 1, 10):
        note("stuck")
        time.sleep(200)
    group.all_reduce(data, "sum")
"""

if os.environ.get("FORM") == "next":  # A new job follows a killed one on the same ports.
    old = start_job(JOB, 2, TAKETURNS_JOB="old")
    until(lambda: os.path.isdir("status") and [job["processes"] for job in status_jobs()] == [2], "the old job ran", 60)
    time.sleep(4)
    for process in old:
        process.kill()
    start_job(JOB, 2, 7100 if CONTROL else 7000, TAKETURNS_JOB="new")
    time.sleep(30)
    seen = {job["name"]: f"{summary(job)}, {job['processes']} processes" for job in status_jobs()}
    verdict(seen.get("new") != "running, 2 processes", f"old was killed and new runs, and status says: {seen}")

for host, name in zip(make_hosts(2), ("gpt", "bert"), strict=True):
    port = 7100 if CONTROL and name == "bert" else 7000
    env = {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": name, "WORLD_SIZE": "2"}
    env["MEMBERS"] = f"127.0.0.1:{port} 127.0.0.1:{port + 1}"
    named = ["unshare", "--uts", "sh", "-c", f'hostname host-of-{name}; exec "$@"', "sh"]
    for rank in range(2):
        Process([*host.split(), *named, python(), "-c", PRELUDE + JOB], {**env, "RANK": str(rank)})
    time.sleep(2)
until(lambda: os.path.exists("stuck"), "rank 1 was stuck", 60)
time.sleep(28)
seen = {job["name"]: f"{summary(job)}, {job['processes']} processes" for job in status_jobs()}
is_right = seen == {"gpt": "running, 2 processes", "bert": "hung, stuck [1], 2 processes"}
verdict(not is_right, f"gpt is healthy and bert is hung, and status says: {seen}")
