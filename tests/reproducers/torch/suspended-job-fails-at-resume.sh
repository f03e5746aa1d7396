#!/bin/bash
# A scheduler suspends a whole job, reaching its second host 1.5 s after the first, and resumes it 10 s later.
# No rank is unreachable for more than 1.5 s of any other rank's running time. The silence is 5 s here, to keep the script
# short, and the timeout is 10 minutes. CONTROL=1 stops both hosts at once.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
export TAKETURNS_SILENCE=5s
cat > job.py <<'J'
import sys, torch
from bridge import *
join(600)
try:
    while True:
        x = torch.tensor([1.0, os.path.exists("end")]); dist.all_reduce(x); assert x[0] == 2
        mark("running"); time.sleep(0.1)
        if x[1]: break
except RuntimeError as error:
    say(error); sys.exit(1)
dist.destroy_process_group()
J
start_ranks; wait_for_file running; sleep 1
kill -STOP "${PIDS[0]}"; [ "${CONTROL:-0}" != 0 ] || sleep 1.5; kill -STOP "${PIDS[1]}"
sleep 10
kill -CONT "${PIDS[@]}"
sleep 3; touch end; wait_for_ranks
echo "$FAILED of 2 ranks failed after the job was resumed"
[ $FAILED = 0 ]
