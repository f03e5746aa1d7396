#!/usr/bin/env -S python3 -B
"""T8: a router polices the way to 1 Mbit/s. A flow that keeps to 80% of that loses nothing for half a second, so
PolicerLimit takes its limit for one that an outage left, and raises it. The flow then floods the policer,
again and again. It should put under four times its file on the wire. CONTROL=1 polices to 4 Mbit/s."""

import os
import time
from pathlib import Path

from lib.rig import CONTROL, PROGRAM, Process, cannot, play, sh
from lib.routed import _enter, drop_toward_host_two, make_hosts

KB_A_SECOND = 500 if CONTROL else 125


def script():
    make_hosts("1gbit")
    sh(f"{_enter['one']} ip link set eth0 gso_max_segs 1")  # The policer then sees single packets.
    drop_toward_host_two(f"limit rate over {KB_A_SECOND} kbytes/second burst 20 kbytes counter")
    size = Path("data").write_bytes(os.urandom(12 * 1024 * KB_A_SECOND))
    recv = ["recv", "--listen", "0.0.0.0:9000", "--key", "key", "--state", "recv-state", "--out", "copy"]
    Process(*_enter["two"].split(), PROGRAM, *recv)
    began = time.monotonic()
    send = ["send", "--to", "10.0.2.2:9000", "--key", "key", "--state", "send-state", "data"]
    sender = Process(*_enter["one"].split(), PROGRAM, *send)
    if sender.wait(60) != 0:
        cannot(sender.err)
    times = 1 + int(sh("nft list ruleset").partition("counter packets")[2].split()[2]) / size
    return times > 4, f"the file went out {times:.1f} times, and took {time.monotonic() - began:.0f} s in place of 12"


play(script)
