#!/bin/bash
# Two ranks sum a tensor whose storage has been freed, as FSDP frees a gathered parameter's. The call should be refused (G8).
# Gloo crashes too. The control keeps the storage.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import os, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
tensor = torch.ones(1000)
if not CONTROL: tensor.untyped_storage().resize_(0)
tell("called")
try: dist.all_reduce(tensor)
except RuntimeError: pass
tell("returned")
J
local_ranks
"$PY" -c 'from check import *
if was_told("called"): verdict(not was_told("returned"), "the call ended" if was_told("returned") else "both ranks crashed")'
conclude
