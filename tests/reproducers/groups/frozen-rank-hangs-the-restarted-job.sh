#!/bin/bash
# Rank 1 freezes in its job's first large all_reduce. The job is started again with the same key and group name: rank 0
# at its old address, and rank 1 on a spare host. The old rank wakes for a moment, learns that it is stale, and exits.
# The new job's all_reduce must then give the right sum, or fail at once. It waits for its whole timeout (12 s here).
# CONTROL=1 kills the old rank in place of waking it.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import time
import numpy as np
import taketurns as tt
from fabric import Host, Router
from procs import *

def rank(key, own, members, value):
    group = tt.Group(tt.GroupEndpoint(tt.Key.from_text(key), members[own]), own, members, timeout=12, silence=3)
    group.barrier()
    say("joined")
    hear()
    data = np.full(100_000, value)
    try:
        operation = group.all_reduce(data, wait=False)
        say("called")
        operation.wait()
        say("done", np.unique(data).tolist())
    except tt.Error as error:
        say("error", str(error))
    group.close()

dispatch(globals())
Router()
first, old_host, spare = Host(1), Host(2), Host(3)
bad, runs = 0, 3
for port in range(7000, 7000 + runs):
    key = tt.Key.generate().to_text()
    def start(second, value):
        members = [f"{host.address}:{port}" for host in (first, second)]
        ranks = [Child(rank, key, 0, members, 0, host=first), Child(rank, key, 1, members, value, host=second)]
        for each in ranks:
            each.expect("joined")
        return ranks
    old = start(old_host, 111)
    old[1].tell()  # Rank 0 is still computing.
    old[1].expect("called")
    old[1].pause()
    old[0].kill()
    new = start(spare, 222)
    new[0].tell()
    new[0].expect("called")
    old[1].kill() if CONTROL else old[1].resume()
    time.sleep(1)  # The new rank 1 computes.
    new[1].tell()
    began = time.monotonic()
    result = new[0].hear(15)
    took = time.monotonic() - began
    print(f"after {took:.1f} s: {result}")
    bad += took > 5 or not result or result[0] == "done" and result[1] != [222]
    for each in old + new:
        each.kill()
verdict(bad, f"restarted jobs that hung or got a wrong sum, of {runs}: {bad}")
PY
