#!/bin/bash
# P1: once a program has a signal handler, even one that never runs, irecv goes through a copy. That is written back out of order,
# and into what the tensor has become since the call. So after every wait() has returned, tensors silently hold the wrong message.
# BACKEND=gloo is right. CONTROL=1 sets no handler.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
if not CONTROL:
    signal.signal(signal.SIGTERM, lambda *_: None)
def newer_message_stays(first, _):
    work = dist.irecv(first, 1)
    dist.recv(first, 1)
    work.wait()
    return first[0] == 2
def buffers_take_turns(first, second):
    slot, works = torch.empty(0), []
    for buffer in first, second:
        slot.data = buffer
        works.append(dist.irecv(slot, 1))
    for work in works:
        work.wait()
    return first[0] == 1 and second[0] == 2
def shape_may_change(first, second):
    work = dist.irecv(first, 1)
    first.unsqueeze_(1)
    dist.recv(second, 1)
    try:
        return work.wait()
    except RuntimeError:
        return False
for case in newer_message_stays, buffers_take_turns, shape_may_change:
    wrong = 0
    for _ in range(40):
        dist.barrier()
        if dist.get_rank() == 0:
            wrong += not case(torch.zeros(1000), torch.zeros(1000))
            continue
        time.sleep(0.005)
        for work in [dist.isend(torch.full((1000,), value), 0) for value in (1.0, 2.0)]:
            work.wait()
    if dist.get_rank() == 0:
        verdict(wrong, f"{case.__name__}: {wrong} of 40 are wrong")
dist.barrier()
dist.destroy_process_group()
J
local_ranks
conclude
