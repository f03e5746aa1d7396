#!/bin/bash
# Six jobs take turns on one link, and 30 like ones start together. Their NICs are far faster than the link, and there is
# no other traffic. In their first 15 iterations, the new jobs must resend under 5% of their bytes. CONTROL=1 spreads their
# starts.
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
            group.all_reduce(np.zeros(250_000, np.float32))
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
steady = [job(index, 0, 60) for index in range(6)]
launch = time.monotonic() + 10  # By then all the processes have loaded.
new = [job(6 + index, launch + bool(CONTROL) * index * 1.127 / 30, 15) for index in range(30)]
resent, sent = map(sum, zip(*(ranks[0].hear(60)[1:] for ranks in new)))
verdict(resent > 0.05 * sent, f"the new jobs resent {resent / sent:.1%} of their bytes")
PY
