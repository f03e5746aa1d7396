#!/bin/bash
# P1: a job has a DataLoader with workers, which installs a handler of SIGCHLD, and a model that is compiled with fullgraph=True.
# A child process, such as an upload, ends while the model runs. PyTorch then tries to compile the backend's wrapper of that
# handler, and the model raises. Any other handler does the same. BACKEND=gloo trains. CONTROL=1 starts no child.
. "$(dirname "$0")/../lib/jobs.sh"
export WORLD_SIZE=1
cat >job.py <<'J'
import os, subprocess, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
(inputs,) = torch.utils.data.DataLoader([torch.ones(4)], num_workers=1)
model = torch.compile(torch.nn.Linear(4, 4), backend=os.environ.get("COMPILER", "aot_eager"), fullgraph=True)
model(inputs)
try:
    for count in range(1, 301):
        child = None if CONTROL else subprocess.Popen(["sleep", "0.005"])
        for _ in range(200): model(inputs)
    verdict(False, "the model ran to the end")
except Exception as error:
    verdict(True, f"the model raised at child {count}: {type(error).__name__}: {str(error).splitlines()[0]}")
dist.destroy_process_group()
J
local_ranks
conclude
