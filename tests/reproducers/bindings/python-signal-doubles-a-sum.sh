#!/bin/bash
# Ctrl-C reaches both ranks of a Python group about 10 ms before a blocking all_reduce would end. Each catches it and,
# since the group has not failed, calls again. An interrupted collective should either abort the group or have no effect.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen > key || exit 2
cat > job.py <<'J'
import os, signal, threading, time, numpy, taketurns
from check import *
signal.signal(signal.SIGINT, signal.default_int_handler)
rank, members, wrong, TRIES = int(os.environ["RANK"]), [f"127.0.0.1:{7000 + n}" for n in range(3)], 0, 10
endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank])
tell(f"pid{rank}", os.getpid())
for attempt in range(TRIES):
    with taketurns.Group(endpoint, rank, members, name=str(attempt), timeout=5) as group:
        values = numpy.ones(4)
        try:
            group.barrier()
            if rank == 2:  # The late rank, which takes no signal. It joins the repeated call with zeros.
                time.sleep(0.115)
                for other in (0, 1) * (not CONTROL): os.kill(int(hear(f"pid{other}")), signal.SIGINT)
                time.sleep(0.01); group.all_reduce(values)
                if not CONTROL: group.all_reduce(numpy.zeros(4))
                continue
            try: group.all_reduce(values)
            except KeyboardInterrupt:
                time.sleep(0.1)
                if group.error is not None: continue  # As promised.
                group.all_reduce(values)
            wrong += values[0] != 3
        except taketurns.Error: pass
        except KeyboardInterrupt: pass
if rank == 0: verdict(wrong, f"{wrong} of {TRIES} interrupted all_reduce calls took effect and left the group alive, so the repeated call gave a wrong sum")
J
WORLD_SIZE=3 local_ranks
conclude
