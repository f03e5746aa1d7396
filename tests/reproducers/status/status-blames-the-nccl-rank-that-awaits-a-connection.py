#!/usr/bin/env -S python3 -B
"""U1. Under the NCCL plugin, rank 1 gets stuck before it connects to rank 2, which waits in `accept`. `status` calls
rank 2 stuck, or nobody. CONTROL=1 lets it get stuck between two bursts."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.nccl_ring import *

start_ring("20.0" if CONTROL else "connect", "time.sleep(1000)")
time.sleep(25)
_, named, summary = job_status()
verdict(1 not in named, f"25 s after rank 1 got stuck, the job is {summary}")
