#!/bin/bash
# Known bug A5. Through version 8 of the table, a caller registers its LL buffer after its Simple one. A second process
# plays the GPU: it polls the flag in the last line of each LL slice, and then expects every line before it to be there.
# The control registers the Simple buffer last, as the plugin assumes.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts; lose h2 5
on h1 ip link set eth0 gso_max_segs 1 || exit 2
cat > job.py <<'J'
import mmap, numpy
from proxy import *
from check import *
SIZE, SLICES = 64 << 10, 200
if os.environ["RANK"] == "0":
    sender = Communicator().connect("handle"); buffer = sender.register(SIZE)
    for number in range(1, SLICES + 1):
        hear(f"posted{number}"); numpy.frombuffer(buffer, "u4")[:] = number; finish(sender.send(buffer))
    sender.close(); raise SystemExit
memory = mmap.mmap(-1, SIZE)
if os.fork() == 0:
    words, torn = numpy.frombuffer(memory, "u4"), 0
    for number in range(1, SLICES + 1):
        while words[-1] != number: os.sched_yield()
        torn += bool((words != number).any()); tell(f"read{number}")
    verdict(torn, f"in {torn} of {SLICES} slices a flag showed before the data ahead of it"); os._exit(0)
communicator = Communicator(); receiver = communicator.accept(communicator.listen("handle"))
if not CONTROL: receiver.register(SIZE)
buffer = (ctypes.c_char * SIZE).from_buffer(memory); buffer.region = make("register", receiver.comm, buffer, c_size_t(SIZE), 1)
if CONTROL: receiver.register(SIZE)
for number in range(1, SLICES + 1):
    request = receiver.receive(buffer); tell(f"posted{number}"); finish(request); hear(f"read{number}")
os.wait()
J
NET_VERSION=8 TAKETURNS_GSO=0 host_ranks
conclude
