#!/usr/bin/env -S python3 -B
"""U1. Under the NCCL plugin, a rank stops in the middle of a burst. The plugin takes in slices that NCCL has not asked
for, so none counts as unread, and `status` says that no rank holds the job up. CONTROL=1 stops it between two
bursts."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.nccl_ring import *

start_ring("20.0" if CONTROL else "20.1", "time.sleep(1000)")
time.sleep(25)
_, named, summary = job_status()
verdict(named != [1], f"25 s after rank 1 got stuck, the job is {summary}")
