#!/bin/bash
# A pipeline of two stages, from torch.distributed.pipelining, passes an activation and then a small mask. Each step's
# output is compared with that of the whole model in one process. The control passes the mask first.
# It shows only with a PyTorch that waits for the last receive of a batch alone, as 2.7 does.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, torch, torch.distributed as dist
from torch.distributed.pipelining import PipelineStage, ScheduleGPipe
from check import *
class First(torch.nn.Linear):
    def forward(self, x):
        activation, mask = super().forward(x), x[:, :1].sigmoid()
        return (mask, activation) if CONTROL else (activation, mask)
class Second(torch.nn.Linear):
    def forward(self, *inputs):
        mask, activation = inputs if CONTROL else reversed(inputs)
        return super().forward(activation * mask)
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=15))
torch.manual_seed(0)
rank, parts, wrong, steps = dist.get_rank(), [First(8, 4096), Second(4096, 1)], 0, 20
schedule = ScheduleGPipe(PipelineStage(parts[rank], rank, 2, torch.device("cpu")), n_microbatches=2)
for step in range(steps):
    x = torch.randn(512, 8)
    output = schedule.step(x) if rank == 0 else schedule.step()
    if rank == 1: wrong += not torch.allclose(output, parts[1](*parts[0](x)), atol=1e-4)
if rank == 1: verdict(wrong, f"PyTorch {torch.__version__}: {wrong} of {steps} steps gave a wrong output, with no error")
dist.barrier()
dist.destroy_process_group()
J
local_ranks
conclude
