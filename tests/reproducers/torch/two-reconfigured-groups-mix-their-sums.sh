#!/bin/bash
# Each of two replicas makes two groups with `process_group`, one for each of two models. Each group has a coordinator's thread,
# which reconfigures it with its own handles and the first quorum's number, and sums. The threads come in another order on
# each replica. A sum of one model then meets the other's. CONTROL=1 gives the two groups different numbers.
. "$(dirname "$0")/../lib/next.sh"
cat >job.py <<'J'
import datetime, os, threading, time, taketurns_torch, torch, torch.distributed as dist
from check import *
dist.init_process_group("gloo")
rank, timeout = dist.get_rank(), datetime.timedelta(seconds=10)
def coordinate(number, group, handles, value):
    time.sleep(0.5 * (number == rank))
    try:
        dist._reconfigure(1 + number * bool(CONTROL), handles, group=group).wait()
        group.allreduce([total := torch.tensor([value])]).wait()
        verdict(total != 2 * value, f"rank {rank}, model {number}: {value:g} + {value:g} = {total.item():g}")
    except Exception as error:
        verdict(False, f"rank {rank}, model {number}: {error}")
threads = []
for number, value in enumerate([1.0, 100.0]):
    group, handles = taketurns_torch.process_group(timeout), [None, None]
    dist.all_gather_object(handles, group.get_reconfigure_handle())
    threads.append(threading.Thread(target=coordinate, args=(number, group, handles, value)))
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
dist.barrier()
J
local_ranks
sort -r -o verdicts verdicts
conclude
