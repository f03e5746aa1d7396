#!/bin/bash
# P1, P12: the two stages of a pipeline pass activations. Rank 1 has posted an async_op broadcast in a side group, which
# rank 0 joins when the job ends. Rank 1's SIGTERM handler only sets a flag, but never runs, since the pipeline's messages
# count as that broadcast's progress. BACKEND=gloo runs it at once. CONTROL=1 posts the broadcast at the end.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
side, activations, handled = dist.new_group(), torch.ones(100_000), []
signal.signal(signal.SIGTERM, lambda *_: handled.append(time.monotonic()))
def post(): return dist.broadcast(torch.zeros(1), 0, side, async_op=True)
if dist.get_rank() == 0:
    while activations[0]: dist.recv(activations, 1)
    post().wait()
else:
    end = None if CONTROL else post()
    start = time.monotonic()
    os.kill(os.getpid(), signal.SIGTERM)
    while not handled and time.monotonic() < start + 20:
        dist.send(activations, 0)
        time.sleep(0.1)
    verdict(not handled, f"the handler has {'run' if handled else 'not run'} after {time.monotonic() - start:.1f} s")
    dist.send(activations.zero_(), 0)
    (end or post()).wait()
dist.destroy_process_group()
J
local_ranks
conclude
