#!/bin/bash
# A program keeps both of the guide's rules: all ranks attach one function to one future, its collective has a group of its
# own, and they wait for it. Earlier, rank 0 alone has attached a callback that only prints, to another future, through the
# same helper. The job fails with "the ranks differ". BACKEND=gloo runs it. CONTROL=1 leaves the printing out.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
cat > job.py <<'J'
import torch
from bridge import *
join(20)
own_group = dist.new_group()

def after(work, action):
    return work.get_future().then(lambda future: action(future.value()[0]))

try:
    loss = dist.all_reduce(torch.ones(1), async_op=True)
    if RANK == 0 and not CONTROL: after(loss, lambda total: say(f"the loss is {total.item()}"))
    loss.wait()

    x = torch.ones(1)
    after(dist.all_reduce(x, async_op=True), lambda total: dist.all_reduce(total, group=own_group)).wait()
    mark(f"sum{RANK}", int(x))
    dist.barrier(); dist.destroy_process_group()
except RuntimeError as error:
    say(error); mark(f"sum{RANK}", "an error")
J
start_ranks; wait_for_ranks
{ [ -e sum0 ] && [ -e sum1 ]; } || { echo "the job did not start"; exit 2; }
echo "the sum is 4, and the ranks got $(cat sum0) and $(cat sum1)"
[ "$(cat sum0 sum1)" = 44 ]
