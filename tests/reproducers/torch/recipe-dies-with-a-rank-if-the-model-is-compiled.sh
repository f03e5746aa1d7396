#!/bin/bash
# M5: three ranks train torch.compile(DDP(network)) by the recipe of docs/shrinking.md, and their loss sums a count of tokens. Rank 2
# is killed between two steps, so the others fail between their forward and backward passes. `model = None` does not free the old
# wrapper, which is in a cycle. Its hooks fire in the next backward(), in the destroyed group. CONTROL=1 collects garbage first.
export LIMIT=88
. "$(dirname "$0")/../lib/bridge.sh"
hosts 3
cat > job.py <<'J'
import gc, torch
from bridge import *
from recipe import Job
join(60)
def compiled_wrapper(network):
    if CONTROL: gc.collect()
    return torch.compile(torch.nn.parallel.DistributedDataParallel(network), backend="aot_eager")
def loss_for_each_token(outputs, targets):
    dist.all_reduce(tokens := torch.tensor(len(targets)))
    return (outputs - targets).square().sum() / tokens
job = Job(torch.nn.Linear(4, 1))
job.names.update(model=None, DistributedDataParallel=compiled_wrapper, loss_function=loss_for_each_token)
try:
    for step in range(10):
        if step == 5 and RANK == 2:
            mark("killed")
            os.kill(os.getpid(), 9)
        job.step()
    mark(f"finished{RANK}")
except RuntimeError as error:
    say(f"step {step} raised past the recipe: {error}")
J
start_ranks; wait_for_ranks
[ -e killed ] || exit 2
finished=$(find . -name 'finished?' | wc -l)
echo "$finished of 2 survivors trained to the end"
[ "$finished" = 2 ]
