#!/bin/bash
# Rank 0 starts an all-reduce, hands it to a writer thread that waits for it and saves the result, and enters a barrier.
# Rank 1 is late. SIGTERM's handler on rank 0 joins the writer. The all-reduce ends, but the writer is never told, and the
# group's timeout does not end the wait. CONTROL=1 has the handler leave the writer alone.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
cat > job.py <<'J'
import os, signal, threading, time, torch
from bridge import *
mark(f"started{RANK}"); wait_for_file(f"started{1 - RANK}")
join(8)
dist.barrier()
total = torch.ones(4)
if RANK == 1: time.sleep(3)
work = dist.all_reduce(total, async_op=True)
(writer := threading.Thread(target=work.wait)).start()
def finish_writing(*_):
    if CONTROL: return
    writer.join(20)
    if writer.is_alive(): say("the writer still waits after 20 s"); os._exit(1)
if RANK == 0:
    signal.signal(signal.SIGTERM, finish_writing)
    threading.Timer(1.5, os.kill, [os.getpid(), signal.SIGTERM]).start()
dist.barrier()
assert total.eq(2).all()
J
start_ranks; wait_for_ranks
echo "$FAILED of 2 ranks failed"
[ $FAILED = 0 ]
