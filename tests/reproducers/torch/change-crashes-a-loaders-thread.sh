#!/bin/bash
# Three ranks train by the recipe of docs/shrinking.md, while a thread of each reads samples ahead from PyTorch's
# StackDataset. Rank 2 is killed. The survivors' new wrapper walks through gc.get_objects(), whose list holds the tuple that
# the thread is still building, so that thread dies of a SystemError. CONTROL=1 kills no rank.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=3
cat > job.py <<'J'
import os, threading, time, torch, torch.distributed as dist
from check import *
from recipe import Job

class Files:
    def __len__(self): return 100
    def __getitem__(self, _):
        time.sleep(0.002)  # As for a read from a disk.
        return torch.ones(4)

def read_ahead():
    samples = torch.utils.data.StackDataset(Files(), Files())
    try:
        while is_training: samples[0]
    except Exception as error:
        errors.append(f"{type(error).__name__}: {str(error).split(': ')[-1]}")

dist.init_process_group("taketurns")
job, rank, errors, is_training = Job(torch.nn.Linear(4, 1)), dist.get_rank(), [], True
(reader := threading.Thread(target=read_ahead)).start()
for step in range(10):
    if step == 5 and rank == 2 and not CONTROL: os._exit(1)
    job.step()
is_training = False
reader.join()
verdict(bool(errors), f"the reader of rank {rank} ended with {errors[0] if errors else 'no error'}")
J
local_ranks
conclude
