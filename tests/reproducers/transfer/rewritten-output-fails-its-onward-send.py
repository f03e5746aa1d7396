#!/usr/bin/env -S python3 -B
"""A finished output is being sent on to a third host, while its first transfer is confirmed with a new state folder.
`recv` writes the same bytes again, which moves the file's time, so the onward `send` fails with `diverged` although no
byte has changed. Release 0.4 succeeds. CONTROL=1 keeps the state folder."""

from lib.commands import *

write("data", os.urandom(40 * MB))
transfer()
if not CONTROL:
    shutil.rmtree("recv-state")
third = "127.0.0.1:9001"
receiver = recv(at=third, state="third-state", out="third")
sender = send("--burst", "1MB", "--every", "200ms", to=third, state="onward-state", file="copy")
until(lambda: sender.acked > 0, "the onward transfer began")
transfer()
codes = [receiver.wait(), sender.wait()]
verdict(codes != [0, 0], f"the onward ends exited {codes}: {sender.err}")
