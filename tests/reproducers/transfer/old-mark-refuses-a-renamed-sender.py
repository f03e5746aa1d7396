#!/usr/bin/env -S python3 -B
"""F6: a log that has grown is sent again to its earlier copy, with new state folders. Both ends are killed before the
copy grows, and `send` returns with an empty state folder of another name. The copy still has the mark of the earlier
transfer, so FileReceiver takes it for whole and refuses the sender. CONTROL=1 removes the mark."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send, until


def script():
    log = os.urandom(4 * MB)
    Path("data").write_bytes(log)
    receiver, sender = recv(state="recv-0"), send(state="send-0")
    if (sender.wait(), receiver.wait()) != (0, 0):
        cannot("a plain transfer failed")
    for name in os.listxattr("copy") if CONTROL else []:
        os.removexattr("copy", name)

    log += os.urandom(4 * MB)
    Path("data").write_bytes(log)
    receiver, sender = recv(state="recv-1"), send("--burst", "1MB", "--every", "30s", state="send-1")
    until(lambda: sender.acked > 0, "a part was acknowledged")
    sender.kill()
    receiver.kill()
    receiver, sender = recv(state="recv-1"), send(state="renamed")
    codes = sender.wait(), receiver.wait()
    return codes != (0, 0) or Path("copy").read_bytes() != log, f"the ends exited {codes}. {sender.err}"


play(script)
