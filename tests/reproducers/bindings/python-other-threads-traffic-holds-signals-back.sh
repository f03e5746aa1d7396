#!/bin/bash
# C11, docs/python.md#threads-and-signals, docs/pytorch.md#failures: a signal's handler runs once the blocked call has
# stalled for a second. Rank 0's main thread waits for a message that nobody sends, while a second thread sums twice a
# second in the same group. The handler of SIGTERM does not run for as long as the sums go on, in Python or in PyTorch.
# Cause: Operation::progress() counts the whole group's progress, so SignalGate never sees this call stall.
# In the control the sums use another group.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key && chmod 600 key || exit 2
cat >job.py <<'J'
import os, signal, threading, time, numpy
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
def on_signal(*_):
    late = time.monotonic() - began - 2
    verdict(late > 3, f"{interface}: the handler ran {late:.1f} s after the signal")
add()
began = time.monotonic()
if rank == 0:
    signal.signal(signal.SIGTERM, on_signal)
    threading.Timer(2, os.kill, [os.getpid(), signal.SIGTERM]).start()
    threading.Thread(target=train).start()
else: train()
pass_message()
J
INTERFACE=Python local_ranks &
INTERFACE=PyTorch local_ranks
wait
conclude
