#!/bin/bash
# Rank 1 of a job freezes with a send under way. The job is started again with the same key and group name: rank 0 at
# its old address, and rank 1 on a spare host. The old rank wakes, and rank 0 of the new job receives its bytes.
# CONTROL=1 kills the old rank in place of waking it. An error or the right value both pass.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import time
import numpy as np
import taketurns as tt
from fabric import Host, Router
from procs import *

def rank(key, own, members, value):
    endpoint = tt.GroupEndpoint(tt.Key.from_text(key), members[own])
    group = tt.Group(endpoint, own, members, timeout=6)
    group.barrier()
    say("joined")
    hear()
    data = np.full(100, value)
    try:
        operation = group.send(data, 0, wait=False) if own == 1 else group.receive(data, 1, wait=False)
        say("called")
        operation.wait()
        say("done", int(data[0]))
    except tt.Error as error:
        say("error", str(error))
    hear()

dispatch(globals())
Router()
first, old_host, spare = Host(1), Host(2), Host(3)
wrong, runs = 0, 5
for port in range(7000, 7000 + runs):
    key = tt.Key.generate().to_text()
    def start(second, value):
        members = [f"{host.address}:{port}" for host in (first, second)]
        ranks = [Child(rank, key, 0, members, 0, host=first), Child(rank, key, 1, members, value, host=second)]
        for each in ranks:
            each.expect("joined")
        return ranks
    old = start(old_host, 111)
    old[1].tell()  # Rank 0 is still computing, so this send waits.
    old[1].expect("called")
    old[1].pause()
    old[0].kill()
    new = start(spare, 222)
    new[0].tell()
    new[0].expect("called")
    old[1].kill() if CONTROL else old[1].resume()
    time.sleep(1)  # The new rank 1 computes.
    new[1].tell()
    new[1].hear()
    results = [each.hear(8) for each in new]
    print(f"the new rank 1 sent 222; rank 0: {results[0]}, rank 1: {results[1]}")
    wrong += results[0] == ["done", 111]
    for each in old + new:
        each.kill()
verdict(wrong, f"restarted jobs that received the old attempt's bytes with no error, of {runs}: {wrong}")
PY
