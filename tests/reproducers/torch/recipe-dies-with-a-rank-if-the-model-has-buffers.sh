#!/bin/bash
# Three ranks train a model with a BatchNorm layer, by the recipe of docs/shrinking.md. Rank 2 is killed between two steps, and the
# other two die with it, since DDP's forward pass broadcasts the buffers. CONTROL=1 leaves that layer out.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 3
cat > job.py <<'J'
from torch import nn
from bridge import *
from recipe import Job
join(30)
job = Job(nn.Sequential(nn.Linear(4, 4), nn.Identity() if CONTROL else nn.BatchNorm1d(4), nn.Linear(4, 1)))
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
