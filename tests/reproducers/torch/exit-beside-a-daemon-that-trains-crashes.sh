#!/bin/bash
# A daemon thread trains with DDP and PyTorch's fp16_compress_hook, and the main thread ends. The ranks should exit with
# status 0. About one in four aborts in PyEval_SaveThread. The jobs are forked, since importing PyTorch takes long.
# CONTROL=1 stops the thread first.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import contextlib, os, random, sys, threading, time, torch, torch._dynamo, torch.distributed as dist
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook
from check import *
def train(model):
    with contextlib.suppress(RuntimeError):
        for _ in range(20) if CONTROL else iter(int, 1): model(torch.ones(64)).sum().backward()
def be_a_rank(job, rank):
    dist.init_process_group(os.environ["BACKEND"], f"file:///run/store{job}", rank=rank, world_size=2)
    model = nn.parallel.DistributedDataParallel(nn.Sequential(*(nn.Linear(64, 64) for _ in range(3))), bucket_cap_mb=0.01)
    model.register_comm_hook(None, fp16_compress_hook)
    (thread := threading.Thread(target=train, args=(model,), daemon=True)).start()
    thread.join(None if CONTROL else 0.1 + random.random() / 10)
    sys.exit()
statuses, end = [], time.monotonic() + 30
while time.monotonic() < end:
    ranks = [os.fork() or be_a_rank(len(statuses), rank) for rank in range(2)]
    statuses += [os.waitstatus_to_exitcode(os.waitpid(rank, 0)[1]) for rank in ranks]
crashes = [status for status in statuses if status]
verdict(crashes, f"{len(crashes)} of {len(statuses)} ranks did not exit with 0: {crashes}")
J
"$PY" job.py
conclude
