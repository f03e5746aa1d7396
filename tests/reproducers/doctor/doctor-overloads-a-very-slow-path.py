#!/usr/bin/env -S python3 -B
"""O4: on a path of 512 kbit/s that loses nothing unless it is overloaded, the doctor reports loss "without any load",
and jitter. Its own probes come to 3 Mbit/s, and overflow the queue. CONTROL=1 uses 50 Mbit/s."""

from lib.rig import CONTROL, cannot, play, sh
from lib.routed import ADDRESSES, doctors, finding, make_hosts


def script():
    rate = "50mbit" if CONTROL else "512kbit"
    make_hosts("50mbit")
    sh(f"tc qdisc change dev to-two root tbf rate {rate} burst 16kb latency 50ms")
    listening, connecting = doctors("--no-load")
    listening.wait(90)
    connecting.wait()
    losses = [finding(connecting, source, "loss") for source in ADDRESSES]
    if not all(losses):
        cannot(f"the doctor said nothing of loss: {connecting.err}")
    return any(loss.startswith("CHANGE") for loss in losses), " ".join(losses)


play(script)
