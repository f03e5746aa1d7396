"""Hosts h0, h1... at 10.0.N.2, joined by a wire in user space whose delay, loss and cuts change at an exact time."""

import fcntl
import heapq
import mmap
import random
import select
import struct

from ranks import *

_state = np.frombuffer(mmap.mmap(-1, 4096))
DELAY, LOSS, CUT = (_state[64 * n : 64 * n + 64] for n in range(3))  # For each host. The delay is each way.


def _carry(tuns, hook):
    held, count = [], 0
    while True:
        for tun in select.select(tuns, [], [], max(0, held[0][0] - now()) if held else None)[0]:
            for _ in range(64):
                try:
                    packet = os.read(tun, 70000)
                except BlockingIOError:
                    break
                one, two = tuns.index(tun), packet[18]
                if packet[0] >> 4 != 4 or two >= len(tuns) or packet[19] != 2 or (hook and not hook(one, two, packet)):
                    continue
                if not (CUT[one] or CUT[two] or random.random() < LOSS[one] + LOSS[two]):
                    heapq.heappush(held, (now() + DELAY[one] + DELAY[two], count := count + 1, two, packet))
        while held and held[0][0] <= now():
            os.write(tuns[held[0][2]], heapq.heappop(held)[3])


def wired_hosts(count, hook=None):
    tuns = []
    for n in range(count):
        tuns.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
        fcntl.ioctl(tuns[-1], 0x400454CA, struct.pack("16sH22x", b"eth0", 0x1001))
        sh(f"""ip netns add h{n}; ip link set eth0 netns h{n}; ip -n h{n} -batch - <<END
link set lo up
address add 10.0.{n}.2/16 dev eth0
link set eth0 up txqueuelen 10000
END""")
    return Process(_carry, tuns, hook)


_arrivals = np.frombuffer(mmap.mmap(-1, 8 * 4096))


def receive_for_ever(host=1, port=7000, **options):
    enter(host)
    endpoint = tt.Endpoint(KEY, f"10.0.{host}.2:{port}")
    receiver = endpoint.open_receiver("s", **options)
    put(f"listening{port}")
    try:
        while True:
            message = receiver.receive()
            _arrivals[port - 7000] = now()
            receiver.commit(message.end)
    except tt.Error as error:
        return str(error)


def repair_time(sender, cut, host=1):
    """Cuts the host off, sends a message, mends the cut, and returns how long after that the message arrived."""
    CUT[host] = 1
    sender.send(b"x" * 100)
    time.sleep(cut)
    CUT[host] = 0
    mended = now()
    while _arrivals[0] < mended - cut and now() < mended + 10:  # A flush would send a request at once.
        time.sleep(0.002)
    sender.flush()
    return _arrivals[0] - mended
