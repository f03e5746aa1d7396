#!/usr/bin/env -S python3 -B
"""U2. A job sends all the time. `status` finds no pause, and states a period of exactly 1 s with a burst to match,
which `--scenario` copies. With CONTROL=1 the job pauses for 0.2 s between its bursts."""

import json

from lib.commands import *

sh("tc qdisc replace dev lo root tbf rate 20mbit burst 128k latency 10ms")
write("data", os.urandom(60 * MB))
env = {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "job"}
receiver, sender = recv(env=env), send(*(("--burst", "200KB", "--every", "280ms") if CONTROL else ()), env=env)
time.sleep(10)
(job,) = json.loads(taketurns("status", "status", "--json").out)["jobs"]
verdict(
    job["period_seconds"] == 1, f"the job is said to send {job['burst_bytes']} bytes every {job['period_seconds']} s"
)
