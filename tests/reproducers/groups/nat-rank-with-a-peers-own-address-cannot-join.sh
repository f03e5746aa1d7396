#!/bin/bash
# Rank 1 is behind NAT, and can reach rank 0. Its private address is also one of rank 0's own, and both listen on one
# port number, as with two containers at 172.17.0.2 of which rank 0's has a published port. It must be able to join.
# `paths=1` keeps known bug H10 out of the way. CONTROL=1 does not give rank 0 that address.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import numpy as np
import taketurns as tt
from fabric import Host, Router
from procs import *

def rank(key, own, members):
    endpoint = tt.GroupEndpoint(tt.Key.from_text(key), "0.0.0.0:" + members[own].split(":")[1], paths=1)
    try:
        with tt.Group(endpoint, own, members, timeout=10, silence=4) as group:
            group.all_reduce(np.ones(100_000))
            say("done")
    except tt.Error as error:
        say("error", str(error))

dispatch(globals())
Router()
hosts, failed, runs = [Host(1), Host(2, nat=True)], 0, 3
if not CONTROL:
    hosts[0].sh(f"ip addr add {hosts[1].own_address}/32 dev eth0")
for port in range(7000, 7000 + runs):
    key, members = tt.Key.generate().to_text(), [f"{host.own_address}:{port}" for host in hosts]
    results = [each.hear() for each in [Child(rank, key, own, members, host=hosts[own]) for own in (0, 1)]]
    print(results[0])
    failed += results != [["done"]] * 2
verdict(failed, f"jobs that failed, of {runs}: {failed}")
PY
