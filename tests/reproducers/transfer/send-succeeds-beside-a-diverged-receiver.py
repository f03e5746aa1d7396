#!/usr/bin/env -S python3 -B
"""A finished transfer's output is changed, and both ends are run again, the receiver last by a moment. The receiver
fails with `diverged` without telling the sender, which exits 0. CONTROL=1 leaves the output alone."""

from lib.commands import *

write("data", os.urandom(5 * MB))
transfer()
if not CONTROL:
    with open("copy", "r+b") as file:
        file.write(b"changed")
sender = send()
time.sleep(0.2)
receiver = recv()
sender.wait(), receiver.wait()
right = same("data", "copy")
verdict(
    (sender.code == 0) != right,
    f"send exited {sender.code} after 'acked {sender.acked}', and recv {receiver.code}; the copy is right: {right}",
)
