#!/bin/bash
# N2 and G13: a flow avoids dead paths, and a rank behind NAT works if it can reach the others. Thirty jobs have their rank 1
# behind NAT. Then half of the hashed paths die (DEAD of 8), and some jobs fail at `silence`. Invitations::other_port() offers only
# three source ports, so the way in has just four pairs of ports, each of which must work both ways. CONTROL=1 has no NAT.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
import numpy as np
import taketurns as tt
from fabric import Host, Router
from procs import *

JOBS = 30

def rank(key, own, addresses):
    together = threading.Barrier(JOBS + 1)
    def job(port):
        members = [f"{address}:{port}" for address in addresses]
        endpoint = tt.GroupEndpoint(tt.Key.from_text(key), members[own], lanes=1)
        with tt.Group(endpoint, own, members, timeout=40, silence=10) as group:
            group.all_reduce(np.ones(10_000))
            group.barrier()
            together.wait()
            together.wait()
            for _ in range(20):
                group.all_reduce(np.ones(10_000))
                time.sleep(0.05)
            group.barrier()
    with ThreadPoolExecutor(JOBS) as pool:
        jobs = [pool.submit(job, 7000 + number) for number in range(JOBS)]
        together.wait()
        say("joined")
        hear()
        together.wait()
    say("ended", *[str(each.exception()) for each in jobs if each.exception()])

dispatch(globals())
router, hosts = Router(), [Host(1), Host(2, nat=not CONTROL)]
key, addresses = tt.Key.generate().to_text(), [host.own_address for host in hosts]
ranks = [Child(rank, key, own, addresses, host=hosts[own]) for own in (0, 1)]
for each in ranks:
    each.expect("joined")
router.add("paths", f"jhash ip saddr . ip daddr . udp sport . udp dport mod 8 < {os.environ.get('DEAD', 4)} drop")
for each in ranks:
    each.tell()
failures = ranks[0].hear(45)[1:]
print(*failures[:1])
verdict(failures, f"jobs that failed, of {JOBS}: {len(failures)}")
PY
