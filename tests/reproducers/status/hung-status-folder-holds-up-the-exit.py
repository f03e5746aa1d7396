#!/usr/bin/env -S python3 -B
"""U3: the status folder's server takes the closing of a file, and never answers. No signal ends that wait, so the
parent of a process that has exited cannot collect it. CONTROL=1 has a folder that answers."""

import os
import time

from lib.rig import CONTROL, play, recv, sh


def script():
    from slow_folder import SlowFolder

    folder = SlowFolder("/run/status")
    folder.delay = 0 if CONTROL else 70
    os.environ["TAKETURNS_STATUS_DIR"] = "/run/status"
    receiver = recv()
    time.sleep(12)
    code = receiver.child.poll()
    sh("umount -f -l /run/status")
    return code is None, f"8 s after its timeout, the exit code of recv was {code}"


play(script, needs_root=True)
