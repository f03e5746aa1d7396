#!/bin/bash
# Rank 1 sends from a device whose stream waits for something that rank 0 does next, as behind an NCCL call. Rank 0 has posted the receive,
# and gets a signal whose handler only sets a flag. It takes the message for moving, and stands still without limit. CONTROL=1 sends no signal.
. "$(dirname "$0")/../lib/device.sh"
cat >job.py <<'J'
import signal, time, late_device, torch, torch.distributed as dist
from check import *
knobs = late_device.add()
dist.init_process_group("taketurns")
signal.signal(signal.SIGUSR1, lambda *_: None)
if dist.get_rank() == 1:
    data = torch.ones(4).to("late")
    late_device.stall()
    work = dist.isend(data, 0)
    try: hear("gone on", 25), verdict(False, "rank 0 has gone on")
    except TimeoutError: verdict(True, "rank 0 has stood still for 24 s")
    knobs.is_stalled = 0
else:
    work = dist.irecv(torch.zeros(4), 1)
    time.sleep(1)
    if not CONTROL: signal.raise_signal(signal.SIGUSR1)
    tell("gone on")
work.wait()
dist.destroy_process_group()
J
local_ranks
conclude
