#!/bin/bash
# Rank 3 of six freezes in its job's first gather. The job is started again with the same key and group name: rank 0
# at its old address, and the others at new ones. The old rank wakes, and its block ends up in the new job's gather.
# CONTROL=1 kills the old rank in place of waking it. An error or the right values both pass.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import time
import numpy as np
import taketurns as tt
from fabric import Host, Router
from procs import *

def rank(key, own, members, value):
    group = tt.Group(tt.GroupEndpoint(tt.Key.from_text(key), members[own]), own, members, timeout=8)
    group.barrier()
    say("joined")
    hear()
    blocks = np.zeros(6, np.int64)
    try:
        operation = group.gather(np.array([value]), blocks if own == 0 else None, 0, wait=False)
        say("called")
        operation.wait()
        say("done", blocks.tolist())
    except tt.Error as error:
        say("error", str(error))
    hear()

dispatch(globals())
Router()
hosts, wrong, runs = [Host(number) for number in range(11)], 0, 3
for port in range(7000, 7000 + runs):
    key = tt.Key.generate().to_text()
    def start(places, value):
        members = [f"{host.address}:{port}" for host in places]
        ranks = [Child(rank, key, own, members, value, host=host) for own, host in enumerate(places)]
        for each in ranks:
            each.expect("joined")
        return ranks
    old = start(hosts[:6], 111)
    old[3].tell()  # The others are still computing.
    old[3].expect("called")
    old[3].pause()
    for each in old[:3] + old[4:]:
        each.kill()
    new = start(hosts[:1] + hosts[6:], 222)
    new[0].tell()
    new[0].expect("called")
    old[3].kill() if CONTROL else old[3].resume()
    time.sleep(0.3)
    for each in new[1:]:
        each.tell()
    result = new[0].hear(10)
    print(f"every rank of the new job gave 222; rank 0: {result}")
    wrong += bool(result) and result[0] == "done" and result[1] != [222] * 6
    for each in old + new:
        each.kill()
verdict(wrong, f"gathers that returned the old attempt's bytes with no error, of {runs}: {wrong}")
PY
