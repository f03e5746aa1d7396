#!/bin/bash
# A daemon thread sums in a loop while the program ends. It should stay asleep. But the program holds a list from
# gc.get_objects(), as a search for leaks does, and as the backend's own shrink() does for a moment. That keeps the backend from
# seeing the exit in time, and the process aborts. CONTROL=1 holds no list.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import contextlib, gc, os, threading, time, torch, torch.distributed as dist
from check import *
dist.init_process_group(os.environ["BACKEND"])
def keep_summing():
    with contextlib.suppress(RuntimeError):
        while True:
            dist.all_reduce(torch.ones(9))
objects_at_the_start = [] if CONTROL else gc.get_objects()
threading.Thread(target=keep_summing, daemon=True).start()
time.sleep(0.5)
J
ranks=()
for rank in 0 1; do RANK=$rank "$PY" job.py & ranks+=($!); done
for rank in 0 1; do
  if wait "${ranks[rank]}"; then echo "good rank $rank has ended well"; else echo "bad rank $rank has ended with status $?"; fi
done >verdicts
conclude
