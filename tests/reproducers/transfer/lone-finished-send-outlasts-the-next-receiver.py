#!/usr/bin/env -S python3 -B
"""F2: a script sends one file to each of two receivers, is killed in the second transfer, and is run again at once. The
first `send` is finished and alone, so it fails at its timeout, and the script goes on. The second receiver, which has
the same timeout, has given up by then. CONTROL=1 leaves the finished transfer out of the rerun."""

import os
import time
from pathlib import Path

from lib.rig import CONTROL, MB, PROGRAM, Process, cannot, play, until

BOTH = ["--key", "key", "--timeout", "5s"]


def recv(port):
    return Process(PROGRAM, "recv", *BOTH, "--listen", f"127.0.0.1:{port}", "--state", f"r{port}", "--out", f"{port}")


def send(port, *more):
    return Process(PROGRAM, "send", *BOTH, "--to", f"127.0.0.1:{port}", "--state", f"s{port}", *more, "data")


def script():
    Path("data").write_bytes(os.urandom(4 * MB))
    if [process.wait() for process in (recv(9000), send(9000))] != [0, 0]:
        cannot("a plain transfer failed")
    receiver, sender = recv(9001), send(9001, "--burst", "1MB", "--every", "500ms")
    until(lambda: sender.acked > 0, "part of the file was acknowledged")
    sender.kill()
    time.sleep(0.5)
    if not CONTROL:
        send(9000).wait()
    codes = send(9001).wait(), receiver.wait()
    return codes != (0, 0), f"the second send and recv exited {codes}: {receiver.err}"


play(script)
