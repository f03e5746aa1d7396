#!/bin/bash
# A sender flushes while its receiver waits for more before it commits. Neither wait is hopeless: in one run the flush has a
# deadline, after which the sender goes on, and in the other a timer's signal handler commits. Both come after the stream's
# timeout, and both streams are aborted first. CONTROL=1 gives the streams a longer timeout.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen > key || exit 2
cat > job.py <<'J'
import os, signal, sys, taketurns
from check import *
way, rank, timeout = sys.argv[1], int(os.environ["RANK"]), 20 if CONTROL else 3
with taketurns.Endpoint(taketurns.Key.from_file("key"), f"127.0.0.1:{7000 + rank}") as endpoint:
    try:
        if rank == 0:
            sender = endpoint.open_sender("127.0.0.1:7001", way, timeout=timeout)
            sender.send(b"first")
            try: sender.flush(timeout=7 if way == "deadline" else None)
            except TimeoutError: pass
            sender.finish()
        else:
            receiver = endpoint.open_receiver(way, timeout=timeout)
            first = receiver.receive()
            if way == "handler":
                signal.signal(signal.SIGALRM, lambda *_: receiver.start_commit(first.end))
                signal.alarm(7)
            receiver.commit(receiver.receive().end)
        verdict(False, f"{way}: rank {rank} finished")
    except taketurns.Error as error:
        verdict(True, f"{way}: {error}")
J
local_ranks deadline
local_ranks handler
conclude
