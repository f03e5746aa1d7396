#!/bin/bash
# Two ranks pass a small slice back and forth under NCCL's LL protocol, over a link that takes 5 ms each way. The GPU
# reads such a slice as soon as it shows in the buffer. That should take one crossing of the link, so under 10 ms.
# The control's link has no delay.
. "$(dirname "$0")/../lib/jobs.sh"
cat > link.py <<'J'
import collections, fcntl, os, select, struct, time
from check import *
ends = [os.open("/dev/net/tun", os.O_RDWR) for _ in range(2)]
for n, end in enumerate(ends, 1): fcntl.ioctl(end, 0x400454CA, struct.pack("16sH", b"eth%d" % n, 0x1001))  # TUNSETIFF
tell("link")
held = collections.deque()
while True:
    for end in select.select(ends, [], [], max(0, held[0][0] - time.monotonic()) if held else None)[0]:
        held.append((time.monotonic() + (0 if CONTROL else 0.005), sum(ends) - end, os.read(end, 65536)))
    while held and held[0][0] <= time.monotonic():
        try: os.write(*held.popleft()[1:])
        except OSError: pass  # The other end is not up yet.
J
"$PY" link.py &
"$PY" -c "import check; check.hear('link', 10)" || exit 2
for n in 1 2; do
  ip netns add h$n && ip link set eth$n netns h$n && ip -n h$n address add 10.0.0.$n/24 dev eth$n &&
    ip -n h$n link set eth$n up && ip -n h$n link set lo up || exit 2
done
sleep 1.1
cat > job.py <<'J'
import statistics
from proxy import *
from check import *
rank, communicator = int(os.environ["RANK"]), Communicator()
listener = communicator.listen(f"handle{rank}")
if rank == 0: sender = communicator.connect("handle1")
receiver = communicator.accept(listener)
if rank == 1: sender = communicator.connect("handle0")
ROUNDS, SIZE = 40, 512
outgoing, incoming = sender.register(SIZE), receiver.register(ROUNDS * SIZE)
outgoing.raw = b"x" * SIZE
sends, receives, times = [], [], []
def serve():
    for requests in sends, receives:
        if requests and is_done(requests[0]): requests.pop(0)
for step in range(ROUNDS):
    request = c_void_p(1)  # NCCL_NET_OPTIONAL_RECV_COMPLETION
    place = c_void_p(ctypes.addressof(incoming) + step * SIZE)
    call("irecv", receiver.comm, 1, byref(place), byref(Size(SIZE)), byref(c_int()), byref(incoming.region), None, byref(request))
    receives.append(request)
    start = time.monotonic()
    if rank == 0: sends.append(sender.send(outgoing))
    until(lambda: serve() or incoming[(step + 1) * SIZE - 1] == b"x")
    if rank == 1: sends.append(sender.send(outgoing))
    times.append((time.monotonic() - start) * 500)
until(lambda: serve() or not sends + receives)
tell(f"over{rank}"); hear(f"over{1 - rank}")
if rank == 0: verdict(statistics.median(times) >= 10, f"a slice took {statistics.median(times):.1f} ms to show")
J
NCCL_SOCKET_IFNAME=eth host_ranks
conclude
