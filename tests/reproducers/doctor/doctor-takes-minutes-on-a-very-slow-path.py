#!/usr/bin/env -S python3 -B
"""O4: on a path of 32 Kbit/s, the doctor says nothing for minutes, since it sends as many probes as on any other, and
no slower than one in 10 ms. CONTROL=1 makes the path 10 Mbit/s."""

import time

from lib.rig import CONTROL, play, sh
from lib.routed import ADDRESSES, doctors, finding, make_hosts


def script():
    make_hosts("10mbit")
    for name in ADDRESSES:
        sh(f"tc qdisc replace dev to-{name} root tbf rate {'10mbit' if CONTROL else '32kbit'} burst 4kb latency 100ms")
    _, connecting = doctors("--no-load")
    deadline = time.monotonic() + 60
    while connecting.child.poll() is None:
        if time.monotonic() > deadline:
            return True, "the doctor has no report after 60 s"
        time.sleep(0.2)
    connecting.wait()
    loss = finding(connecting, "one", "loss")
    return not loss.startswith("ok"), loss


play(script)
