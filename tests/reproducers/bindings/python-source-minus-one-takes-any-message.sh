#!/bin/bash
# In a ring of three, rank 0 receives from rank - 1 and forgets the modulo. The call should be refused (G8), since Python names any
# source by None, and not take the message of rank 1. The control asks for rank -2.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, pickle, numpy as np, taketurns
from check import *
rank, members = int(os.environ["RANK"]), [f"127.0.0.1:{7000 + each}" for each in range(3)]
if rank == 0: tell("key", pickle.dumps(taketurns.Key.generate()))
key = pickle.loads(hear("key"))
with taketurns.Group(taketurns.GroupEndpoint(key, members[rank]), rank, members) as group:
    group.barrier()
    if rank == 1: sent = group.send(np.array([1]), 0, wait=False)
    if rank == 0:
        try: verdict(True, f"took the message of rank {group.receive(np.array([0]), -1 - CONTROL).source}")
        except ValueError as error: verdict(False, f"refused: {error}")
    group.barrier()
J
WORLD_SIZE=3 local_ranks
conclude
