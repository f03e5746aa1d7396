#!/usr/bin/env -S python3 -B
"""S14, F5: a `recv` waits for its sender, and has reached its limit on memory. It should exit 1 with `system`.
FileThread::serve() posts each job's result to the loop, which allocates, outside its `try` or within its handlers. So
std::bad_alloc leaves the thread, and the process aborts. CONTROL=1 lifts the limit before the sender starts."""

import os
import resource
import shutil
import time
from pathlib import Path

from lib.rig import CONTROL, MB, play, recv, send, until


def script():
    Path("data").write_bytes(os.urandom(40 * MB))
    aborts = []
    for _ in range(10):
        receiver = recv()
        until(Path("copy").exists, "the receiver had opened its output")
        time.sleep(0.1)
        _, most = resource.prlimit(receiver.child.pid, resource.RLIMIT_DATA)
        resource.prlimit(receiver.child.pid, resource.RLIMIT_DATA, (most if CONTROL else 4096, most))
        sender = send()
        if receiver.wait() < 0:
            aborts.append(" ".join(receiver.err.split()))
        sender.kill()
        Path("copy").unlink()
        for folder in ("recv-state", "send-state"):
            shutil.rmtree(folder, ignore_errors=True)
    return bool(aborts), " ".join([f"{len(aborts)} of 10 receivers were ended by a signal.", *aborts[:1]])


play(script)
