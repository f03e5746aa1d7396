#!/usr/bin/env -S python3 -B
"""O4: on a path of 5 Mbit/s that loses nothing unless it is overloaded, the doctor reports lost full packets "without
any load", and advises a search for errors. Release 0.2 finds no loss. A round of compare_packet_kinds waits only 2 ms
for its answers, less than a full packet takes there, so the rounds fill the queue. CONTROL=1 uses 50 Mbit/s."""

from lib.rig import CONTROL, cannot, play, sh
from lib.routed import ADDRESSES, doctors, finding, make_hosts


def script():
    rate = "50mbit" if CONTROL else "5mbit"
    make_hosts(rate)
    for name in ADDRESSES:
        sh(f"tc qdisc change dev to-{name} root tbf rate {rate} burst 16kb latency 50ms")
    listening, connecting = doctors()
    listening.wait()
    connecting.wait()
    loss = finding(connecting, "one", "loss")
    if not loss:
        cannot(f"the doctor said nothing of loss: {connecting.err}")
    return loss.startswith("CHANGE"), loss


play(script)
