#!/bin/bash
# The root starts its last broadcast with async_op=True, needs no result, and reaches the end of its script. The other rank
# makes the call 4 s later. A slow rank has the whole timeout, and with Gloo (BACKEND=gloo) it gets the data.
# In the control the root ends with destroy_process_group.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=20))
if dist.get_rank() == 0:
    dist.broadcast(torch.ones(4), 0, async_op=True)
    if CONTROL: dist.destroy_process_group()
else:
    time.sleep(4)
    try: dist.broadcast(values := torch.zeros(4), 0); verdict(values.sum() != 4, f"the late rank got {values.tolist()}")
    except RuntimeError as error: verdict(True, f"the late rank raised: {str(error).splitlines()[0]}")
J
local_ranks
conclude
