#!/usr/bin/env -S python3 -B
"""A receiver's state folder is used again for the next day's file. The sender refuses with `diverged` and says so to
the receiver, which exits 0 in silence with yesterday's file. CONTROL=1 sends the same file again."""

from lib.commands import *

write("data", os.urandom(5 * MB))
transfer()
shutil.rmtree("send-state")
if not CONTROL:
    write("data", os.urandom(5 * MB))
sender = send()
time.sleep(0.3)
receiver = recv()
sender.wait(), receiver.wait()
right = same("data", "copy")
verdict(
    receiver.code == 0 and not right, f"send exited {sender.code} and recv {receiver.code}; the copy is right: {right}"
)
