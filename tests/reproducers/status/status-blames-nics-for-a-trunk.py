#!/usr/bin/env -S python3 -B
"""A ring of six healthy hosts spans two racks, with a trunk of 50 Mbit/s and NICs of 200. The scheduler's order puts
ranks 1 and 4 in the second rack. Nothing else runs. `status` says that the NICs of both are slow.
CONTROL=1 gives the second rack ranks 4 and 5."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.layouts import *

racks(6, [4, 5] if CONTROL else [1, 4])
job("job", range(6), "sum", 500_000, 0.1)
until(lambda: os.path.exists("job.0"), "the job ran")
time.sleep(15)
blames = []
for _ in range(6):
    time.sleep(2)
    blames += [texts for texts in [[one["text"] for one in report()["findings"] if one["kind"] == "slow_nic"]] if texts]
verdict(bool(blames), f"{len(blames)} of 6 reports blame a NIC {blames[-1:]}")
