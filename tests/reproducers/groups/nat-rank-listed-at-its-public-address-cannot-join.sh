#!/bin/bash
# Rank 1 is behind a NAT box that chooses its own ports, and can reach rank 0. The list of members gives the box's
# public address for it. It must be able to join. `paths=1` keeps known bug H10 out of the way.
# CONTROL=1 lists it at its private address, which nobody can reach either.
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
for port in range(7000, 7000 + runs):
    key = tt.Key.generate().to_text()
    members = [f"{host.own_address if CONTROL else host.address}:{port}" for host in hosts]
    results = [each.hear() for each in [Child(rank, key, own, members, host=hosts[own]) for own in (0, 1)]]
    print(results[0])
    failed += results != [["done"]] * 2
verdict(failed, f"jobs that failed, of {runs}: {failed}")
PY
