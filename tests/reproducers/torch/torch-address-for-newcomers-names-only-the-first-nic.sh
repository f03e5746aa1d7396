#!/bin/bash
# A PyTorch job uses two NICs on each host. The first NIC of rank 0 goes silent, and the job goes on over the second.
# What `elastic.address()` returns on that rank afterwards still names only the dead NIC, so `elastic.join` times out,
# and the members stand still in `elastic.grow` for as long (I1, I4, M5).
# CONTROL=1 silences the second NIC instead.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import os
import time
from datetime import timedelta

import fabric
import rails
import taketurns as tt
from procs import CONTROL, Child, dispatch, hear, say, verdict

FOUNDERS, TIMEOUT = 2, timedelta(seconds=15)


def member(rank):
    import torch
    import torch.distributed as dist
    from taketurns_torch import elastic

    say("loaded")
    address = hear()
    try:
        if rank < FOUNDERS:
            dist.init_process_group("taketurns", f"file://{os.getcwd()}/store", TIMEOUT, FOUNDERS, rank)
            for _ in range(2):
                dist.all_reduce(torch.ones(1_000_000))
                say("summed", elastic.address())
                hear()
            elastic.grow(1)
        else:
            elastic.join(address, TIMEOUT)
        dist.all_reduce(torch.ones(1_000_000))
        say(dist.get_world_size())
    except RuntimeError as error:
        say(str(error))
    hear()


dispatch(globals())
router = fabric.Router()
tt.Key.of_user()
settings = {"TAKETURNS_INTERFACE": "eth0,eth1", "TAKETURNS_SILENCE": "5s"}
ranks = [Child(member, rank, host=rails.Host(rank), env=settings) for rank in range(FOUNDERS + 1)]
for rank in ranks:
    rank.expect("loaded", 50)
for is_first in (True, False):
    for rank in ranks[:FOUNDERS]:
        rank.tell()
    addresses = [rank.expect("summed")[0] for rank in ranks[:FOUNDERS]]
    if is_first:
        dead = "10.2.0.2" if CONTROL else "10.1.0.2"
        router.add("nic", f"ip saddr {dead} drop", f"ip daddr {dead} drop")
        time.sleep(1)
print(f"{dead} is dead, and rank 0 gives its address as {addresses[0].split('/')[0]}")
for rank in ranks:
    rank.tell(addresses[0])
deadline = time.monotonic() + 25
sizes = [rank.hear(deadline - time.monotonic()) for rank in ranks]
verdict(sizes != [[FOUNDERS + 1]] * len(ranks), f"the job's size at each process is {sizes}")
PY
