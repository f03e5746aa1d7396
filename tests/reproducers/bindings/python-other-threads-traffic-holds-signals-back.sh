#!/bin/bash
# C11: Ctrl-C ends a wait. Rank 0's main thread waits for a message that nobody sends, while a second thread sums twice
# a second in the same group. Those sums must not hold Ctrl-C back, in Python or in PyTorch. In the control the sums use
# another group.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key && chmod 600 key || exit 2
cat >job.py <<'J'
import contextlib, os, signal, threading, time, numpy
from check import *
rank, interface = int(os.environ["RANK"]), os.environ["INTERFACE"]
if interface == "PyTorch":
    import torch, torch.distributed as dist
    dist.init_process_group(os.environ["BACKEND"])
    busy = dist.new_group() if CONTROL else None
    def add(): dist.all_reduce(torch.ones(10), group=busy)
    def pass_message(): (dist.send if rank else dist.recv)(torch.ones(1), 1 - rank)
else:
    import taketurns
    members = ["127.0.0.1:7000", "127.0.0.1:7001"]
    endpoint = taketurns.GroupEndpoint(taketurns.Key.from_file("key"), members[rank])
    group = taketurns.Group(endpoint, rank, members)
    busy = taketurns.Group(endpoint, rank, members, name="other") if CONTROL else group
    def add(): busy.all_reduce(numpy.ones(10))
    def pass_message(): (group.send if rank else group.receive)(numpy.ones(1), 1 - rank)
def train():
    for _ in range(20):
        add()
        time.sleep(0.5)
add()
began = time.monotonic()
if rank == 0:
    signal.signal(signal.SIGINT, signal.default_int_handler)
    threading.Timer(2, os.kill, [os.getpid(), signal.SIGINT]).start()
    threading.Thread(target=train).start()
else: train()
with contextlib.suppress(KeyboardInterrupt): pass_message()
late = time.monotonic() - began - 2
if rank == 0: verdict(late > 3, f"{interface}: the wait ended {late:.1f} s after Ctrl-C")
J
INTERFACE=Python local_ranks &
INTERFACE=PyTorch local_ranks
wait
[ "$(wc -l <verdicts)" = 2 ] || exit 2
conclude
