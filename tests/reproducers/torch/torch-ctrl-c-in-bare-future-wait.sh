#!/bin/bash
# Known bug H7. Ctrl-C reaches a rank that waits in work.get_future().wait() for a busy peer. It should end the wait.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
cat > job.py <<'J'
import datetime, os, signal, time, torch, torch.distributed as dist
from check import *
signal.signal(signal.SIGINT, signal.default_int_handler)
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=10))
if dist.get_rank() == 1:
    pid = int(hear("pid")); time.sleep(0.5); tell("sent", time.monotonic()); os.kill(pid, signal.SIGINT); hear("over"); os._exit(0)
work = dist.all_reduce(torch.ones(1), async_op=True); tell("pid", os.getpid())
try:
    try: work.wait() if CONTROL else work.get_future().wait()
    finally: time.sleep(0.01)
except BaseException as error:
    took = time.monotonic() - float(hear("sent"))
    verdict(took > 3, f"{type(error).__name__} came {took:.1f} s after Ctrl-C, with a timeout of 10 s")
tell("over"); os._exit(0)
J
local_ranks
conclude
