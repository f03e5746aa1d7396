#!/bin/bash
# A loop's handler is put off on rank 0, and the loop closes. The process stays marked as put off. Much later, with nothing pending, both ranks'
# plain handlers call a barrier at the same place, and the group fails. CONTROL=1 leaves the first signal out.
. "$(dirname "$0")/../lib/jobs.sh"
cat >job.py <<'J'
import asyncio, signal, time, torch, torch.distributed as dist
from check import *
dist.init_process_group("taketurns")
rank = dist.get_rank()
async def main():
    asyncio.get_running_loop().add_signal_handler(signal.SIGUSR2, lambda: None)
    if rank == 1: hear("closed")
    work = dist.all_reduce(torch.ones(1), async_op=True)
    if rank == 0 and not CONTROL: signal.raise_signal(signal.SIGUSR2)
    await asyncio.sleep(0.5)
    return work
work = asyncio.run(main())
tell("closed"), work.wait()
for _ in range(3): dist.all_reduce(torch.ones(1))
signal.signal(signal.SIGUSR1, lambda *_: dist.barrier())
try:
    signal.raise_signal(signal.SIGUSR1), verdict(False, "the barrier has passed")
except dist.DistBackendError as error:
    verdict(True, str(error)[:190])
J
local_ranks
conclude
