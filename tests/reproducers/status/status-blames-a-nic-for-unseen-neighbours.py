#!/usr/bin/env -S python3 -B
"""All NICs are healthy, at 60 Mbit/s. One of a job's four hosts also serves two busy jobs that write their files to
another folder. `status` says that its NIC is slow. CONTROL=1 has all write to one folder."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.layouts import *

racks(6, [], None, "60mbit")
job("job", range(4), "sum", 400_000, 0.1)
for other, size in ((4, 4_000_000), (5, 3_000_000)):
    job(f"rival{other}", [3, other], "sum", size, 0, TAKETURNS_STATUS_DIR="status" if CONTROL else "elsewhere")
until(lambda: os.path.exists("job.0"), "the job ran")
time.sleep(15)
blames = []
for _ in range(6):
    time.sleep(2)
    blames += [one["text"] for one in report()["findings"] if one["kind"] == "slow_nic"][:1]
verdict(bool(blames), f"{len(blames)} of 6 reports blame a NIC {blames[-1:]}")
