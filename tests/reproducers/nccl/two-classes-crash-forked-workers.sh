#!/bin/bash
# Verbs plugins call ibv_fork_init(). With a verbs library from before 2024, or an old kernel, a forked child then lacks
# every page that holds registered memory. So NCCL and those plugins keep such memory on pages of its own. A rank opens
# 16 connections through the two-class plugin on another thread, as NCCL does, and then reads from a DataLoader. Its
# workers should not crash. In the control, the inner plugin leaves registered pages to the children.
. "$(dirname "$0")/../lib/two_classes.sh"
[ "$CONTROL" ] || export INNER_HIDES_PAGES=1
cat > job.py <<'J'
import concurrent.futures, os
import two_classes
from check import *
from proxy import Communicator
rank, CHANNELS, EPOCHS = int(os.environ["RANK"]), 8, 4

def open_rings():
    listeners = [communicator.listen(f"handle{channel}-{rank}") for channel in range(CHANNELS)]
    senders = [communicator.connect(f"handle{channel}-{1 - rank}") for channel in range(CHANNELS)]
    return senders + [communicator.accept(listener) for listener in listeners]

if rank == 0: import torch
communicator = Communicator()
service_thread = concurrent.futures.ThreadPoolExecutor(1)
connections = service_thread.submit(open_rings).result()
if rank == 0:
    failures = []
    for _ in range(EPOCHS):
        try: assert len(list(torch.utils.data.DataLoader(torch.zeros(256, 100), 8, num_workers=2))) == 32
        except RuntimeError as error: failures.append(str(error.__cause__ or error).strip())
    verdict(failures, f"the workers died in {len(failures)} of {EPOCHS} epochs" + (f": {failures[0]}" if failures else ""))
    tell("over")
hear("over")
J
local_ranks 2> errors
[ -s verdicts ] || tail errors
conclude
