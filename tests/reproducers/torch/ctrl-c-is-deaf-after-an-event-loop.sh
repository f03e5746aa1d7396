#!/bin/bash
# Between init_process_group and training, the program runs an asyncio loop that handles a signal, as many clients and servers
# do. Later rank 0 gets Ctrl-C in DDP's backward(), while rank 1 is stuck. CONTROL=1 runs no loop.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
cat > job.py <<'J'
import asyncio, signal, torch
from bridge import *
join(20)
async def fetch(): asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, print)
CONTROL or asyncio.run(fetch())
assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
model = torch.nn.parallel.DistributedDataParallel(torch.nn.Linear(10, 10))
for step in range(3): model(torch.ones(1, 10)).sum().backward()
if RANK == 0:
    try:
        try: mark("stuck"); model(torch.ones(1, 10)).sum().backward()
        except RuntimeError: time.sleep(0.1)
    except KeyboardInterrupt:
        pass
    mark("ended")
wait_for_file("ended")
J
start_ranks; wait_for_file stuck; sleep 1
SECONDS=0; kill -INT "${PIDS[0]}"; wait_for_file ended; took=$SECONDS; wait_for_ranks
echo "Ctrl-C took $took s, with a timeout of 20 s"
[ $took -le 4 ]
