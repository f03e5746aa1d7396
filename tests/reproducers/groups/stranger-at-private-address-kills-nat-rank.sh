#!/bin/bash
# Rank 1 is behind NAT, and is listed at its private address. On rank 0's side that address belongs to another machine,
# as with two hosts that each have a container at 172.17.0.2. Rank 1 is paused for 1.5 s, far below `silence` (20 s),
# just before the job's first large all_reduce. The job must go on. It fails, saying that rank 1's port is closed.
# `paths=1` keeps known bug H10 out of the way. CONTROL=1 has no other machine at that address.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import time
import numpy as np
import taketurns as tt
from fabric import Host, Router, sh
from procs import *

def rank(key, own, members):
    endpoint = tt.GroupEndpoint(tt.Key.from_text(key), members[own], paths=1)
    try:
        with tt.Group(endpoint, own, members, timeout=30, silence=20) as group:
            group.barrier()
            say("joined")
            hear()
            group.all_reduce(np.ones(100_000))
            say("done")
    except tt.Error as error:
        say("error", str(error))

dispatch(globals())
Router()
hosts, failed, runs = [Host(1), Host(2, nat=True)], 0, 5
if not CONTROL:
    sh(f"ip addr add {hosts[1].own_address}/32 dev lo")
for port in range(7000, 7000 + runs):
    key = tt.Key.generate().to_text()
    ranks = [Child(rank, key, own, [f"{host.own_address}:{port}" for host in hosts], host=hosts[own]) for own in (0, 1)]
    result = [each.hear() for each in ranks][0]
    if result == ["joined"]:
        ranks[1].pause()
        for each in ranks:
            each.tell()
        time.sleep(1.5)
        ranks[1].resume()
        result = ranks[0].hear(10)
    print(result)
    failed += result != ["done"]
    for each in ranks:
        each.kill()
verdict(failed, f"jobs that failed, of {runs}: {failed}")
PY
