#!/bin/bash
# torchft's coordinator decides who goes on, and hands that list to PyTorch's `reconfigure`. Of two replicas, the first
# loses its host. The backend then refuses the survivor's list for ever, alone and beside a replacement, so the only
# copy of the weights cannot train again. It needs PyTorch 2.14. The control loses the second replica.
. "$(dirname "$0")/../lib/sites.sh"
"$PY" -c 'import sys, torch; sys.exit(torch.__version__ < "2.14")' || { echo "this needs PyTorch 2.14" && exit 2; }
two_sites 2 1 500e6 0.04
cat >job.py <<'PY'
import os, subprocess, time
from datetime import timedelta
from pathlib import Path
import torch, torch.distributed as dist

me, lost, timeout = int(os.environ["RANK"]), 1 if os.environ["CONTROL"] else 0, timedelta(seconds=5)
survivor, replacement = 1 - lost, 2
store = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
dist.init_process_group("taketurns", store=store, rank=0, world_size=1, timeout=timeout, enable_reconfigure=True)
Path(f"handle-{me}").write_text(dist.group.WORLD.get_reconfigure_handle())


def meet(name, members):
    Path(f"{name}-{me}").touch()
    for _ in range(800):
        if all(Path(f"{name}-{member}").exists() for member in members):
            return
        time.sleep(0.05)
    raise SystemExit("the replicas did not meet")


def trains(number, members):
    meet(number, members)
    options = torch._C._distributed_c10d.ReconfigureOptions()
    options.uuid, options.timeout = number, timeout
    options.handles = [Path(f"handle-{member}").read_text() for member in members]
    try:
        dist.group.WORLD.reconfigure(options).wait()
        dist.all_reduce(total := torch.ones(1))
        return total.item() == len(members)
    except RuntimeError as error:
        print(f"replica {me}, list {number}: {str(error).splitlines()[0]}")
        return False


if me != replacement:
    assert trains(1, [0, 1])
    time.sleep(0.5)
if me == lost:
    subprocess.run("ip link set eth0 down".split(), check=True)
    os._exit(0)
time.sleep(2)  # The coordinator misses its heartbeats.
results = [trains(number, [survivor]) for number in (2, 3) if me == survivor]
results += [trains(number, [replacement, survivor]) for number in (4, 5)]
if me == survivor:
    Path("refused").write_text(str((not results[1]) + (not results[3])))
meet("end", [replacement, survivor])
os._exit(0)
PY
"$TAKETURNS" keygen >key && chmod 600 key && export TAKETURNS_KEY_FILE=$PWD/key PYTHONUNBUFFERED=1
ranks "a1 b1 a2" && [ -s refused ] || exit 2
echo "lists of the coordinator that were refused, even on a second try: $(cat refused) of 2"
[ "$(cat refused)" = 0 ]
