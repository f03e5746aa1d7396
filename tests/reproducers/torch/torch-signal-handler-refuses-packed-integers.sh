#!/bin/bash
# P1, P3: a blocking broadcast of torch.uint4 or int4, as quantized weights are,
# raises once the program has any signal handler. The call then works on a copy, and copy_quietly() uses Tensor::copy_,
# which PyTorch does not implement for these types.
# The control has no handler.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, signal, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
rank, group = dist.get_rank(), dist.new_group(timeout=datetime.timedelta(seconds=4))
if not CONTROL: signal.signal(signal.SIGTERM, lambda *_: None)
packed = torch.full((16,), 5 + rank, dtype=torch.uint8)
try:
    dist.broadcast(packed.view(torch.uint4), 0, group=group)
    verdict(packed[0].item() != 5, f"rank {rank} has {packed[0].item()}")
except RuntimeError as error: verdict(True, f"rank {rank}: {str(error).splitlines()[0]}")
J
local_ranks
conclude
