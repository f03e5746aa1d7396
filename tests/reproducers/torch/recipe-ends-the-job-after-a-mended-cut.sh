#!/bin/bash
# M5: three ranks train by the recipe of docs/shrinking.md. Rank 2 is cut off for longer than the silence while all load data, and is
# then reachable again. shrink() rightly keeps all three. The recipe takes that for an error of the program's own, and every
# rank raises. CONTROL=1 never mends the cut, and the job goes on.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 3
export TAKETURNS_SILENCE=3s
cat > job.py <<'J'
from torch import nn
from bridge import *
from recipe import Job
join(30)
job = Job(nn.Linear(4, 1))
try:
    for step in range(10):
        if step == 5:
            mark(f"loading{RANK}")
            wait_for_file("loaded")
        job.step()
    mark(f"finished{RANK}")
except RuntimeError as error:
    say(f"step {step} raised past the recipe, among {dist.get_world_size()} ranks: {error}")
J
start_ranks
for rank in 0 1 2; do wait_for_file loading$rank; done
ip link set to-h2 nomaster && sleep 5
[ "$CONTROL" ] || ip link set to-h2 master switch
sleep 1 && touch loaded
wait_for_ranks
finished=$(find . -name 'finished?' | wc -l)
echo "$finished of 3 ranks trained to the end"
((finished >= 2))
