#!/bin/bash
# With TORCH_DISTRIBUTED_DEBUG=DETAIL, one of three ranks is killed between two sums. The second sum raises, and the others
# shrink. They are told that it took effect, although it never ran. CONTROL=1 leaves the variable out.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 3
[ "$CONTROL" ] || export TORCH_DISTRIBUTED_DEBUG=DETAIL
export TORCH_CPP_LOG_LEVEL=FATAL
cat > job.py <<'J'
import signal, torch
from bridge import *
from taketurns_torch import elastic
join(20)
dist.all_reduce(torch.ones(4))
if RANK == 0: time.sleep(0.5); os.kill(os.getpid(), signal.SIGKILL)
x = torch.full((4,), RANK + 1.0)
try:
    dist.all_reduce(x)
except RuntimeError:
    try:
        elastic.shrink()
        counts = elastic.generation().last_call_took_effect
    except (RuntimeError, ValueError) as error:  # A refusal gives no wrong answer.
        say(error); counts = False
    say(f"last_call_took_effect is {counts}, the sum is 6, and the tensor holds {x[0]}")
    mark(f"verdict{RANK}", "wrong" if counts and x[0] != 6 else "right")
J
start_ranks; wait_for_ranks
{ [ -e verdict1 ] && [ -e verdict2 ]; } || { echo "the survivors' sums did not fail"; exit 2; }
wrong=$(grep -l wrong verdict? | wc -l)
echo "$wrong of 2 survivors were told that a sum took effect which never ran"
[ "$wrong" = 0 ]
