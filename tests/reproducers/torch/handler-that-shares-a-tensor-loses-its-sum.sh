#!/bin/bash
# A signal finds rank 1 late for a sum. Rank 0's handler saves a checkpoint by giving the tensor to a process of torch.multiprocessing,
# which moves its storage to shared memory. The backend then writes the result to the memory that has been freed.
# Rank 1 comes once that is saved, or after 7 s. CONTROL=1 gives that process a clone.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import contextlib, signal, torch, torch.distributed as dist, torch.multiprocessing as mp
from check import *
def write_checkpoint(queue):
    torch.save(queue.get(), "checkpoint")
queue = mp.get_context("fork").SimpleQueue()
if os.environ["RANK"] == "0":
    (writer := mp.get_context("fork").Process(target=write_checkpoint, args=[queue])).start()
dist.init_process_group("taketurns")
weights = torch.ones(10_000_000)
def save(*_):
    queue.put(weights.clone() if CONTROL else weights)
    writer.join()
    tell("saved")
signal.signal(signal.SIGUSR1, save)
if dist.get_rank() == 1:
    with contextlib.suppress(TimeoutError): hear("saved", 7)
work = dist.all_reduce(weights, async_op=True)
if dist.get_rank() == 0:
    signal.raise_signal(signal.SIGUSR1)
try:
    work.wait()
    verdict(weights.ne(2).any(), f"rank {dist.get_rank()} got {weights[0]:g} as the sum of two ones")
except RuntimeError as error:
    verdict(False, f"rank {dist.get_rank()}: {error}")
J
RANK=1 "$PY" job.py &
RANK=0 "$PY" job.py
status=$?
wait
[ -e note-saved ] || exit 2
((status < 128)) || echo "bad rank 0 has crashed with signal $((status - 128))" >>verdicts
conclude
