#!/bin/bash
# P8: a script that ends leaves its groups. Each sum of a heartbeat is started by the callback of the last. When the
# scripts end, no rank ever exits, and no timeout comes; the last release exits at once. destroy_process_group hangs alike.
# Cause: drain() in leaving.cpp goes on while callbacks start more collectives. In the control the chain has three links.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import datetime, os, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"], timeout=datetime.timedelta(seconds=10))
def beat(done, count=0):
    done.value()
    if CONTROL and count == 3: return
    time.sleep(0.1)
    future = dist.all_reduce(torch.ones(1_000_000), async_op=True).get_future()
    future.add_done_callback(lambda done: beat(done, count + 1))
dist.all_reduce(torch.ones(1_000_000), async_op=True).get_future().add_done_callback(beat)
time.sleep(1)
tell("ended")
J
local_ranks 2>/dev/null &
job=$!
until [ -e note-ended ]; do sleep 0.1; done
for _ in {1..200}; do kill -0 $job 2>/dev/null && sleep 0.1; done
if kill -0 $job 2>/dev/null; then echo "bad the ranks still run 20 s after their end"; else echo "good the ranks exited"; fi >verdicts
conclude
