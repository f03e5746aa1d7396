#!/bin/bash
# Two PyTorch ranks all-reduce. Rank 0's standard error is a full pipe, as when a log collector has stopped reading, but its
# own code writes nothing there. Rank 1 is paused for 2 s, which makes rank 0's endpoint log a warning while it is locked.
# CONTROL=1 keeps reading the pipe.
. "$(dirname "$0")/../lib/probe.sh"
PY=${TORCH_PYTHON:?set it to a Python with PyTorch and the wheel}
cat > job.py <<'PY'
import datetime, os, time, torch, torch.distributed as dist
dist.init_process_group("taketurns", timeout=datetime.timedelta(seconds=10))
dist.all_reduce(torch.ones(100)); print("ready", flush=True); input()
x = torch.ones(1_000_000); dist.all_reduce(x); dist.barrier(); os._exit(0 if x.min() == 2 else 3)
PY
cat > main.py <<'PY'
import os, signal, subprocess, sys, threading, time
out, into = os.pipe()
env = dict(os.environ, MASTER_ADDR="127.0.0.1", MASTER_PORT="29500", WORLD_SIZE="2", OMP_NUM_THREADS="1")
env.pop("TORCH_CPP_LOG_LEVEL", None)
ranks = [subprocess.Popen([sys.executable, "job.py"], env=dict(env, RANK=str(rank)), stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, stderr=log) for rank, log in enumerate([into, subprocess.DEVNULL])]
if any(rank.stdout.readline() != b"ready\n" for rank in ranks): sys.exit(2)
filler = os.open(f"/proc/self/fd/{into}", os.O_WRONLY | os.O_NONBLOCK)
try:
    while True: os.write(filler, b"x")
except BlockingIOError: pass
def drain():
    while os.read(out, 65536): pass
if os.environ.get("CONTROL") == "1": threading.Thread(target=drain, daemon=True).start()
ranks[1].send_signal(signal.SIGSTOP)
for rank in ranks: rank.stdin.write(b"\n"); rank.stdin.flush()
time.sleep(2); ranks[1].send_signal(signal.SIGCONT)
until = time.time() + 20
while time.time() < until and any(rank.poll() is None for rank in ranks): time.sleep(0.1)
ends = ["still hung" if rank.poll() is None else f"exited {rank.poll()}" for rank in ranks]
print(f"with a timeout of 10 s, rank 0 {ends[0]} and rank 1 {ends[1]}", flush=True)
os._exit(ends != ["exited 0"] * 2)
PY
"$PY" main.py
