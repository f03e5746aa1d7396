#!/bin/bash
# Known bug H9. A rank receives its last slice and ends with _exit(), as a forked multiprocessing worker does, while
# a tenth of its packets are lost. Its peer's send was received, so it should not fail. The control ends with exit().
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts; lose h1 10
on h2 sysctl -qw net.ipv4.icmp_ratemask=0 || exit 2
cat > job.py <<'J'
import os, time
from check import *
TRIES = 80
def one(number):
    from proxy import Communicator, NetError, ctypes, finish
    communicator = Communicator()
    if os.environ["RANK"] == "0":
        sender = communicator.connect(f"handle{number}"); buffer = sender.register(100); hear(f"posted{number}")
        try: finish(sender.send(buffer))
        except NetError: tell(f"failed{number}")
        sender.close()
    else:
        receiver = communicator.accept(communicator.listen(f"handle{number}"))
        request = receiver.receive(receiver.register(100)); time.sleep(0.02); tell(f"posted{number}")
        finish(request); tell(f"received{number}")
        if CONTROL: ctypes.CDLL(None).exit(0)
for first in range(0, TRIES, 4):
    for number in range(first, first + 4):
        if os.fork() == 0:
            try: one(number)
            finally: os._exit(0)
    for _ in range(4): os.wait()
if os.environ["RANK"] == "0":
    received = [number for number in range(TRIES) if was_told(f"received{number}")]
    failed = sum(was_told(f"failed{number}") for number in received)
    if len(received) > TRIES / 2: verdict(failed, f"{failed} of {len(received)} sends failed although the peer had received them")
J
host_ranks
conclude
