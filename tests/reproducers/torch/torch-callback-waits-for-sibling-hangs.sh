#!/bin/bash
# A future's callback waits for the future of a collective that was started right after its own. Gloo runs this.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=5))
if dist.get_rank() == 1: time.sleep(0.3)
first, second = (dist.all_reduce(torch.ones(4), async_op=True).get_future() for _ in range(2))
both = first.then(lambda done: done.value()[0] + (done if CONTROL else second).wait()[0])
end = time.monotonic() + 10
while not both.done() and time.monotonic() < end: time.sleep(0.01)
if dist.get_rank() == 0: verdict(not both.done(), f"the callback {'ended' if both.done() else 'still hangs after twice the timeout'}"); tell("over")
hear("over"); os._exit(0)
J
local_ranks
conclude
