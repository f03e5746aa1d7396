#!/bin/bash
# Six jobs take turns on one link, and 30 like ones start together. Their NICs are far faster than the link, and there
# is no other traffic. No job may fail, and in their first 15 iterations the new ones must resend under 5% of their
# bytes. That varies widely, so they get two launches. CONTROL=1 spreads their starts.
LIMIT=160
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import time
import numpy as np
import taketurns as tt
from fabric import Host, Router
from procs import *

def rank(key, own, members, start, iterations):
    endpoint = tt.GroupEndpoint(tt.Key.from_text(key), members[own], lanes=1)
    time.sleep(max(0, start - time.monotonic()))
    with tt.Group(endpoint, own, members) as group:
        for _ in range(iterations):
            time.sleep(1.1)
            began = time.monotonic()
            group.all_reduce(np.zeros(250_000, np.float32))
            if not start: say(began, time.monotonic() - began)
        flows = endpoint.statistics().flows
        say("ended", sum(flow.bytes_retransmitted for flow in flows), sum(flow.bytes_sent for flow in flows))

def job(index, start, iterations):
    ends = [hosts[index], far_side]
    members = [f"{host.address}:{7000 + index}" for host in ends]
    return [Child(rank, key, own, members, start, iterations, host=host) for own, host in enumerate(ends)]

dispatch(globals())
router, key = Router(), tt.Key.generate().to_text()
far_side, *hosts = (Host(number) for number in range(37))
router.shape(far_side, "300mbit")
steady = [job(index, 0, 1000) for index in range(6)]
for _ in range(2):
    launch = time.monotonic() + 10  # By then all the processes have loaded.
    new = [job(6 + index, launch + bool(CONTROL) * index * 1.127 / 30, 15) for index in range(30)]
    reports = [[each.hear(launch + 60 - time.monotonic()) for each in ranks] for ranks in new]
    if not all(map(all, reports)) or any(each.process.poll() is not None for ranks in steady for each in ranks):
        verdict(True, "a job failed")
    bursts = [burst for ranks in steady for burst in iter(lambda: ranks[0].hear(0), None)]
    times = [took for began, took in bursts if began > launch + 12]
    print(f"the bystanders' bursts after 12 s: median {np.median(times):.3f} s, longest {max(times):.3f} s")
    resent, sent = map(sum, zip(*(first[1:] for first, _ in reports)))
    if resent > 0.05 * sent: break
    for ranks in new:
        for each in ranks: each.kill()
verdict(resent > 0.05 * sent, f"the new jobs resent {resent / sent:.1%} of their bytes")
PY
