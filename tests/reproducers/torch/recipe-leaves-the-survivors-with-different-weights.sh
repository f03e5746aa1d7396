#!/bin/bash
# Four ranks train with the recipe of docs/shrinking.md. Rank 3 loses its host during a step's barrier, and its last packets reach
# ranks 0 and 2 but not rank 1. The survivors shrink and train on with no error, but their weights differ from then on.
# CONTROL=1 lets those packets reach nobody.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 4
export TAKETURNS_SILENCE=4s
cat > job.py <<'J'
import subprocess, torch
from bridge import *
from recipe import Job

def lose_the_host(*arguments, **options):
    for host in (1, 2, 3) if CONTROL else (2,):
        subprocess.run(f"ip neighbour replace 10.0.0.{host} lladdr 02:00:00:00:00:01 dev eth0".split(), check=True)
    barrier(async_op=True)
    time.sleep(1)
    subprocess.run("ip link set eth0 down".split(), check=True)
    os.kill(os.getpid(), 9)

join(30)
torch.manual_seed(RANK)
job, barrier = Job(torch.nn.Linear(4, 1)), dist.barrier
for step in range(10):
    if step == 5 and RANK == 3:
        dist.barrier = lose_the_host
    job.step()
    if dist.get_world_size() < SIZE:
        break
for step in range(10):
    job.step()
say(f"its weights are {[round(weight, 4) for weight in job.weights()]}")
mark(f"weights{RANK}", f"{job.weights()}\n")
J
start_ranks; wait_for_ranks
{ [ -e weights0 ] && [ -e weights1 ] && [ -e weights2 ] && [ ! -e weights3 ]; } || { echo "the job did not lose one rank and go on"; exit 2; }
models=$(sort -u weights? | wc -l)
echo "10 steps after the shrink, the 3 survivors hold $models different models"
[ "$models" = 1 ]
