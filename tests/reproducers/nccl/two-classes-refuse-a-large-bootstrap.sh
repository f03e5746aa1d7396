#!/bin/bash
# With NCCL_OOB_NET_ENABLE=1, NCCL gathers the ranks' details through the network plugin as a communicator starts. That
# takes one step for each other rank on a single connection, and each step's tag is its number. Two ranks make the calls
# that neighbours make in a job of 512 ranks. The two-class plugin should carry them. The control has 256 ranks.
. "$(dirname "$0")/../lib/two_classes.sh"
cat > job.py <<'J'
import os
import two_classes
from check import *
from proxy import Communicator, NetError, Size, byref, c_int, c_void_p, ctypes, finish, make, until
rank, RANKS, PIECE = int(os.environ["RANK"]), 256 if CONTROL else 512, 64
communicator = Communicator()
listener = communicator.listen(f"handle{rank}")
sender, receiver = communicator.connect(f"handle{1 - rank}"), communicator.accept(listener)
out, into = sender.register(PIECE), receiver.register(PIECE)
try:
    for step in range(RANKS - 1):
        out.value = b"%d" % step
        sent = until(lambda: make("isend", sender.comm, out, Size(PIECE), step, out.region, None))
        place = c_void_p(ctypes.addressof(into))
        received = until(lambda: make("irecv", receiver.comm, 1, byref(place), byref(Size(PIECE)), byref(c_int(step)), byref(into.region), None))
        finish(sent); finish(received)
        assert into.value == out.value
    verdict(False, f"rank {rank} gathered from {RANKS} ranks")
except NetError as error:
    verdict(True, f"rank {rank} failed in step {step + 1} of {RANKS - 1}: {error}")
tell(f"over{rank}"); hear(f"over{1 - rank}")
J
local_ranks
conclude
