#!/bin/bash
# Rank 1 is behind NAT. The NAT box forgets its mappings, and maps the next packets afresh, as after a failover.
# Rank 1 can reach rank 0 throughout. The running group must go on. If it fails, a group with a new name must work.
# `paths=1` keeps known bug H10 out of the way. CONTROL=1 leaves the NAT box alone.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import time
import numpy as np
import taketurns as tt
from fabric import Host, Router
from procs import *

def rank(key, own, members):
    endpoint = tt.GroupEndpoint(tt.Key.from_text(key), members[own], paths=1)
    for attempt in range(4):
        with tt.Group(endpoint, own, members, name=f"attempt {attempt}", timeout=20, silence=3) as group:
            try:
                for step in range(50):
                    group.all_reduce(np.ones(100_000))
                    if (attempt, step) == (0, 10):
                        say("working")
                    time.sleep(0.05)
                say("done")
            except tt.Error as error:
                say("error", str(error))
        time.sleep(0.5)

dispatch(globals())
Router()
hosts, key = [Host(1), Host(2, nat=True)], tt.Key.generate().to_text()
ranks = [Child(rank, key, own, [f"{host.own_address}:7000" for host in hosts], host=hosts[own]) for own in (0, 1)]
ranks[0].expect("working")
if not CONTROL:
    hosts[1].reset_nat()
results = [ranks[0].hear(20) for _ in range(4)]
print(*results, sep="\n")
failed = [result != ["done"] for result in results]
verdict(any(failed), f"the running group failed: {failed[0]}; later groups that failed, of 3: {sum(failed[1:])}")
PY
