#!/bin/bash
# A DDP model with find_unused_parameters sends its tokens to experts by all_to_all, in a group of their own. No token goes
# to rank 0's expert. With PyTorch's fp16_compress_hook, the backend makes rank 0 wait for a bucket in the middle of
# backward(), while rank 1 waits for it in the all_to_all. BACKEND=gloo trains. CONTROL=1 leaves the hook out.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
cat > job.py <<'J'
import torch, warnings
from bridge import *
from torch import nn
from torch.distributed.algorithms.ddp_comm_hooks.default_hooks import fp16_compress_hook
from torch.distributed.nn.functional import all_to_all_single
warnings.simplefilter("ignore")
join(15)
experts = dist.new_group(timeout=datetime.timedelta(seconds=15))
WIDTH = 600

def exchange(tokens, outgoing, incoming):
    return all_to_all_single(torch.empty(sum(incoming), WIDTH), tokens, incoming, outgoing, group=experts)

class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.embed, self.expert, self.head = nn.Linear(WIDTH, WIDTH, bias=False), nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 1)

    def forward(self, x):
        outgoing, incoming = [0, 4], [4 * RANK] * 2  # The router has chosen rank 1 for all tokens.
        tokens = exchange(self.embed(x), outgoing, incoming)
        if len(tokens): tokens = self.expert(tokens)
        return self.head(exchange(tokens, incoming, outgoing))

model = nn.parallel.DistributedDataParallel(Model(), find_unused_parameters=True)
if not CONTROL: model.register_comm_hook(None, fp16_compress_hook)
mark(f"steps{RANK}", 0)
try:
    for step in range(5):
        model(torch.randn(4, WIDTH)).sum().backward()
        mark(f"steps{RANK}", step + 1)
    dist.barrier(); dist.destroy_process_group()
except RuntimeError as error:
    say(error)
J
start_ranks; wait_for_ranks
{ [ -e steps0 ] && [ -e steps1 ]; } || { echo "the job did not start"; exit 2; }
echo "the ranks made $(cat steps0) and $(cat steps1) of 5 steps"
[ "$(cat steps0 steps1)" = 55 ]
