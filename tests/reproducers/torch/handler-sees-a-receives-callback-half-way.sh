#!/bin/bash
# The callback of an irecv scales what has come, in two parts, and takes 2 s. A handler should wait 5 s for a callback that is running.
# If it waits only for those of collectives, it saves one part scaled, and the other not. CONTROL=1 receives by a broadcast.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
weights = torch.full([2], 2.0)
def halve(_):
    weights[0] /= 2
    tell("begun"), time.sleep(2)
    weights[1] /= 2
if dist.get_rank() == 1:
    hear("attached")
    dist.broadcast(weights, 1) if CONTROL else dist.send(weights, 0)
else:
    signal.signal(signal.SIGTERM, lambda *_: verdict(len(set(saved := weights.tolist())) > 1, f"the handler saved {saved}"))
    halved = (dist.broadcast(weights, 1, async_op=True) if CONTROL else dist.irecv(weights, 1)).get_future().then(halve)
    tell("attached"), hear("begun")
    signal.raise_signal(signal.SIGTERM)
    halved.wait()
dist.destroy_process_group()
J
local_ranks
conclude
