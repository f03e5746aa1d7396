#!/usr/bin/env -S python3 -B
"""Three ranks send their bursts to rank 0, whose switch port has a buffer of 2 ms. Packets are lost only where that
buffer overflows. `status` reports a lossy NIC, which is to mean loss "without congestion", since it takes any queue of
under half the queue budget for none. CONTROL=1 gives the port a buffer that does not overflow."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

JOB = """
block = bytearray(1_000_000)
for step in range(200):
    time.sleep(0.2)
    if rank:
        group.send(block, 0, tag=1)
    for receive in [] if rank else [group.receive(bytearray(block), other, tag=1, wait=False) for other in (1, 2, 3)]:
        receive.wait()
    group.barrier()
    note("step", step)
"""

hosts = make_hosts(4)
sh(f"tc qdisc add dev host0-0 root tbf rate 100mbit burst 8k latency {'500ms' if CONTROL else '2ms'}")
start_job_on(hosts, JOB)
until(lambda: os.path.exists("step"), "the job ran")
time.sleep(25)
(job,) = status_jobs()
overflows = re.search(r"dropped (\d+)", sh("tc -s qdisc show dev host0-0"))[1]
lossy = [finding["text"] for finding in job["findings"] if finding["kind"] == "lossy_nic"]
verdict(lossy, f"the full queue dropped {overflows} packets, nothing else dropped any, and status says: {lossy}")
