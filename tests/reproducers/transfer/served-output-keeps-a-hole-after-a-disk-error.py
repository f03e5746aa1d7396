#!/usr/bin/env -S python3 -B
"""F3. The output's device fails for a moment, so recv exits with `storage`. A file server has passed a part of the
output to sendfile(), and its client is slow. Nothing maps the file or has it open, but the socket holds those pages.
Both commands run again and exit 0, yet acknowledged bytes are zeros after a clean reboot. With CONTROL=1 the client
reads first."""

import os
import socket
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send, until
from lib.volume import Volume


def script():
    data = os.urandom(40 * MB)
    Path("data").write_bytes(data)
    volume = Volume("volume")
    copy = volume.folder / "copy"
    receiver, sender = recv(out=copy), send("--every", "1s")
    until(lambda: sender.acked >= 16 * MB, "the first burst was acknowledged")
    with volume.outage():
        receiver.wait()
    if "storage" not in receiver.err:
        cannot(f"recv did not meet the outage: {receiver.err}")
    sender.kill()
    server, client = socket.socketpair()
    with copy.open("rb") as file:
        served = os.sendfile(server.fileno(), file.fileno(), 16 * MB, 65536)
    if CONTROL:
        client.recv(served, socket.MSG_WAITALL)

    for _ in range(4):  # The kernel may report the outage's errors once more.
        receiver, sender = recv(out=copy), send()
        if (sender.wait(), receiver.wait()) == (0, 0):
            break
    server.close(), client.close()
    volume.reboot()
    held = copy.read_bytes()[: sender.acked]
    pages = range(0, sender.acked, 4096)
    wrong = sum(held[at : at + 4096] != data[at : min(at + 4096, sender.acked)] for at in pages)
    codes = sender.child.returncode, receiver.child.returncode
    return wrong, f"send and recv exited {codes} with acked {sender.acked}; wrong pages on the disk: {wrong}"


play(script, needs_root=True)
