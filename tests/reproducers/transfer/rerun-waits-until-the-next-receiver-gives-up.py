#!/usr/bin/env -S python3 -B
"""F2 and F4: a script sends one file to each of two receivers, is killed in the second transfer, and is run again at
once, with the first receiver. If the finished `send` took its whole timeout, the second receiver would give up
meanwhile, and both of its ends would fail with `peer_silent`. CONTROL=1 leaves the finished transfer out of the
rerun."""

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
    if not CONTROL and [process.wait() for process in (recv(9000), send(9000))] != [0, 0]:
        cannot("the finished send failed")
    codes = send(9001).wait(), receiver.wait()
    return codes != (0, 0), f"the second send and recv exited {codes}: {receiver.err}"


play(script)
