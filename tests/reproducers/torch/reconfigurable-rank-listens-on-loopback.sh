#!/bin/bash
# Rank 0 holds the store, and reaches it by its own host's name, which leads to loopback as on Debian. A plain
# init_process_group() copes with that. With enable_reconfigure its handle names loopback, and `_reconfigure` times out.
# TORCH_PYTHON must have PyTorch 2.14. CONTROL=1 has it reach the store by the address that the other host uses.
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
unset GLOO_SOCKET_IFNAME NCCL_SOCKET_IFNAME
cat >job.py <<'J'
import datetime, os, sys, torch, torch.distributed as dist
from check import *
if not hasattr(dist, "_reconfigure"):
    sys.exit("this needs PyTorch 2.14")
rank, limit = int(os.environ["RANK"]), datetime.timedelta(seconds=12)
if rank == 0 and not CONTROL: os.environ["MASTER_ADDR"] = "127.0.1.1"
dist.init_process_group("taketurns")
dist.barrier()
dist.destroy_process_group()
os.environ["MASTER_PORT"] = "29501"
dist.init_process_group("taketurns", enable_reconfigure=True)
tell(f"handle{rank}", dist._get_reconfigure_handle())
try:
    dist._reconfigure(1, [hear(f"handle{each}").decode() for each in range(2)], timeout=limit).wait()
    verdict(False, f"rank {rank} has joined")
except RuntimeError as error:
    verdict(True, f"rank {rank}: {str(error).splitlines()[0]}")
tell(f"over{rank}"); hear(f"over{1 - rank}")
J
host_ranks
conclude
