#!/usr/bin/env -S python3 -B
"""N8: names resolve in the background, and an unresolved one fails at the timeout. With `--interface`, `send` looks its
receiver up while it reads its options, so a silent name server holds it for 10 s before a timeout of 2 s begins.
CONTROL=1 names no interface."""

import socket
import time
from pathlib import Path

from lib.rig import CONTROL, cleanup, play, sh, taketurns


def script():
    Path("data").write_bytes(b"data")
    Path("resolv.conf").write_text("nameserver 127.0.0.53\n")
    sh("mount --bind resolv.conf /etc/resolv.conf")
    cleanup.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(("127.0.0.53", 53))
    options = ["--key", "key", "--state", "state", "--timeout", "2s", *([] if CONTROL else ["--interface", "lo"])]
    began = time.monotonic()
    taketurns("send", "--to", "receiver.example:9000", *options, "data")
    took = time.monotonic() - began
    return took > 4, f"a send with a timeout of 2 s failed after {took:.1f} s"


play(script)
