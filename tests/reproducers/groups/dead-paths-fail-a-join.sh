#!/bin/bash
# N2: a flow avoids dead paths. Half of the hashed paths are dead when 60 jobs of three ranks start, and some fail with "has never
# answered", however long their `silence`. Each of the peer's Invitations resets HelloSchedule, which then starts again at the
# first source port, so only a few are ever tried. With CONTROL=1 the paths die once the jobs have joined.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import os
import time
from concurrent.futures import ThreadPoolExecutor
import numpy as np
import taketurns as tt
from fabric import Host, Router
from procs import *

JOBS = 60

def rank(key, own, addresses):
    def job(port):
        members = [f"{address}:{port}" for address in addresses]
        endpoint = tt.GroupEndpoint(tt.Key.from_text(key), members[own], lanes=1)
        with tt.Group(endpoint, own, members, timeout=40, silence=float(os.environ.get("SILENCE", 5))) as group:
            for _ in range(10):
                group.all_to_all(np.ones(6000), np.ones(6000))
                time.sleep(0.5)
            group.barrier()
    with ThreadPoolExecutor(JOBS) as pool:
        jobs = [pool.submit(job, 7000 + number) for number in range(JOBS)]
        say("started")
    say("ended", *[str(each.exception()) for each in jobs if each.exception()])

def kill_paths():
    router.add("paths", "jhash ip saddr . ip daddr . udp sport . udp dport mod 8 < 4 drop")

dispatch(globals())
router, hosts = Router(), [Host(number) for number in (1, 2, 3)]
key, addresses = tt.Key.generate().to_text(), [host.address for host in hosts]
if not CONTROL:
    kill_paths()
ranks = [Child(rank, key, own, addresses, host=host) for own, host in enumerate(hosts)]
for each in ranks:
    each.expect("started")
if CONTROL:
    time.sleep(3)
    kill_paths()
failures = ranks[0].hear(55)[1:]
print(*failures[:1])
verdict(failures, f"jobs that failed, of {JOBS}: {len(failures)}")
PY
