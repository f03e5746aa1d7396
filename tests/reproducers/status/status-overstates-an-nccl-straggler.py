#!/usr/bin/env -S python3 -B
"""U1. Under the NCCL plugin, a rank computes for 30% longer than the others. `status` compares that with their wait for
it, in place of their computing, and states several times the figure. With CONTROL=1 it is 10% slower."""

import pathlib
import re
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.nccl_ring import *

true = 10 if CONTROL else 30
start_ring(compute=0.2 * (1 + true / 100))
time.sleep(20)
_, named, summary = job_status()
stated = re.search(r"takes (\d+)% longer", summary)
verdict(named != [1] or not stated or int(stated[1]) > 2 * true, f"rank 1 is {true}% slower, and the job is {summary}")
