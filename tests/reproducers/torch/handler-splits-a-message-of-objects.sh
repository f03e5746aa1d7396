#!/bin/bash
# A handler is to run only after a blocking call has returned. But it runs between the two halves of recv_object_list, so
# one that receives a message of its own from that rank takes the objects' bytes in its place, with no error.
# CONTROL=1 sends a plain tensor where the objects were.
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import contextlib, datetime, os, pickle, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=10))
size = len(pickle.dumps("batch"))
batch, state = torch.zeros(size, dtype=torch.uint8), torch.full((size,), 7, dtype=torch.uint8)

def collect_state(*_):
    dist.recv(received := torch.empty_like(state), 0)
    verdict(not received.equal(state), f"the handler expected {state[:4].tolist()}, and got {received[:4].tolist()}")
    os._exit(0)

if dist.get_rank() == 1:
    signal.signal(signal.SIGALRM, collect_state)
    signal.setitimer(signal.ITIMER_REAL, 0.5)
    tell("waiting")
    dist.recv(batch, 0) if CONTROL else dist.recv_object_list([None], 0)
    time.sleep(5)
else:
    hear("waiting"); time.sleep(1.5)
    dist.send(batch, 1) if CONTROL else dist.send_object_list(["batch"], 1)
    with contextlib.suppress(RuntimeError): dist.send(state, 1)
J
local_ranks
conclude
