#!/usr/bin/env -S python3 -B
"""O4: a path with a round trip of 4 ms loses 2% of its full packets, which is ten times the doctor's threshold, and the
doctor says `ok`. It sends one full packet in each round trip for 0.5 s, and overlooks up to three losses. CONTROL=1
adds no delay."""

import collections
import fcntl
import os
import select
import struct
import threading
import time

from lib.rig import CONTROL, cannot, play, sh
from lib.routed import doctors, finding, make_hosts

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def delay_host_one(seconds):
    """The router passes that host's packets through a tunnel that hands them back later."""
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"long", TUN_WITHOUT_HEADER))
    sh("ip link set long up && sysctl -w net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.long.rp_filter=0")
    sh("ip route add default dev long table 7 && ip rule add iif to-one table 7")

    def carry():
        line = collections.deque()
        while True:
            if select.select([tunnel], [], [], max(0, line[0][0] - time.monotonic()) if line else None)[0]:
                line.append((time.monotonic() + seconds, os.read(tunnel, 65536)))
            while line and line[0][0] <= time.monotonic():
                os.write(tunnel, line.popleft()[1])

    threading.Thread(target=carry, daemon=True).start()


def script():
    make_hosts("1gbit")
    if not CONTROL:
        delay_host_one(0.004)
    sh("nft 'add table ip path; add chain ip path lossy { type filter hook forward priority 0; }'")
    sh("nft add rule ip path lossy oif to-two meta length gt 1000 numgen inc mod 50 == 0 drop")
    listening, connecting = doctors("--no-load")
    listening.wait()
    connecting.wait()
    loss = finding(connecting, "one", "loss")
    if not loss:
        cannot(f"the doctor said nothing of loss: {connecting.err}")
    return not loss.startswith("CHANGE"), loss


play(script, needs_root=True)
