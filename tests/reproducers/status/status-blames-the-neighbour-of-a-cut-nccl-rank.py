#!/usr/bin/env -S python3 -B
"""U1. The host of rank 1 is cut off from a ring under the NCCL plugin. `status` says that the healthy rank 2 cannot be
reached either, on the word of rank 1. CONTROL=1 freezes rank 1 instead."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.nccl_ring import *

ranks = start_ring()
ranks[1].child.send_signal(signal.SIGSTOP) if CONTROL else sh("ip link set h1 nomaster")
time.sleep(25)
_, named, summary = job_status()
verdict(named != [1], f"25 s after rank 1 fell silent, the job is {summary}")
