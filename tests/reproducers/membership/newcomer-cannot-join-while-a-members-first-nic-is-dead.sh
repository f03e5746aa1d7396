#!/bin/bash
# Every host has two NICs, and every address is given as a list of both. The first NIC of one member goes down, and the
# group goes on over the second, as promised. A replacement then asks to join. It knows that member only by the dead
# address, so it is excluded after `silence`, as often as it tries (I1, I4, M1).
# CONTROL=1 takes the member's second NIC down instead.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import time
from array import array

import fabric
import rails
import taketurns as tt
from procs import CONTROL, Child, dispatch, hear, say, verdict

FOUNDERS, JOBS = 3, 3


def member(key, rank, port):
    addresses = [f"10.1.{host}.2:{port},10.2.{host}.2:{port}" for host in range(FOUNDERS)]
    endpoint = tt.GroupEndpoint(tt.Key.from_text(key), f"0.0.0.0:{port}", interfaces="eth0,eth1")
    try:
        if rank < FOUNDERS:
            group = tt.Group(endpoint, rank, addresses, timeout=15, silence=4)
            for _ in range(2):
                group.all_reduce(array("f", bytes(4_000_000)))
                say("summed")
                hear()
            group = group.grow(1)
        else:
            group = tt.Group.join(endpoint, addresses[0], timeout=15, silence=4)
        group.all_reduce(array("f", bytes(4_000_000)))
        say(group.size)
    except tt.Error as error:
        say(repr(error))
    hear()


dispatch(globals())
fabric.Router()
hosts = [rails.Host(number) for number in range(FOUNDERS + 1)]
key, rail, failures = tt.Key.generate().to_text(), int(CONTROL), 0
for job in range(JOBS):
    ranks = [Child(member, key, rank, 7000 + job, host=hosts[rank]) for rank in range(FOUNDERS)]
    victim = hosts[1 + job % 2]
    for is_first in (True, False):
        for rank in ranks:
            rank.expect("summed")
        if is_first:
            victim.sh(f"ip link set eth{rail} down")
            time.sleep(0.5)
        for rank in ranks:
            rank.tell()
    ranks.append(Child(member, key, FOUNDERS, 7000 + job, host=hosts[FOUNDERS]))
    deadline = time.monotonic() + 20
    sizes = [rank.hear(deadline - time.monotonic()) for rank in ranks]
    print(f"without eth{rail} of rank {victim.number}, the group's size at each process is {sizes}")
    failures += sizes != [[FOUNDERS + 1]] * len(ranks)
    for rank in ranks:
        rank.kill()
    victim.raise_nic(rail)
verdict(failures > 0, f"{failures} of {JOBS} jobs could not take in the newcomer")
PY
