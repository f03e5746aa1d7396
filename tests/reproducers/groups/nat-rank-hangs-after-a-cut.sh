#!/bin/bash
# Sixteen jobs have joined, each with its rank 1 behind NAT. The link is cut for 11 s, which is less than `silence`.
# After the repair each job calls its first large all_reduce, which must succeed. Many wait for their whole
# timeout (20 s here). CONTROL=1 cuts for 5 s, so that the sessions survive.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import time
import numpy as np
import taketurns as tt
from fabric import Host, Router
from procs import *

def rank(key, own, members):
    endpoint = tt.GroupEndpoint(tt.Key.from_text(key), members[own])
    say("listening")
    try:
        with tt.Group(endpoint, own, members, timeout=20, silence=16) as group:
            group.barrier()
            say("joined")
            hear()
            group.all_reduce(np.ones(100_000))
            say("done")
    except tt.Error as error:
        say("error", str(error))

dispatch(globals())
router, hosts, jobs = Router(), [Host(1), Host(2, nat=True)], []
for port in range(7000, 7016):
    key, members = tt.Key.generate().to_text(), [f"{host.own_address}:{port}" for host in hosts]
    jobs.append([])
    for own in (0, 1):  # Rank 0 starts first, which keeps known bug H10 out of the way.
        jobs[-1].append(Child(rank, key, own, members, host=hosts[own]))
        jobs[-1][own].expect("listening")
ranks = [each for job in jobs for each in job]
for each in ranks:
    each.expect("joined")
router.add("cut", "drop")
time.sleep(5 if CONTROL else 11)
router.remove("cut")
time.sleep(1)
for each in ranks:
    each.tell()
failures = [result for job in jobs if (result := job[0].hear(25)) != ["done"]]
print(*failures[:1])
verdict(failures, f"jobs that hung or failed after the repair, of {len(jobs)}: {len(failures)}")
PY
