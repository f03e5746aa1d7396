#!/usr/bin/env -S python3 -B
"""The guide's two loops give the source and the output one path. In a folder that both hosts share, that is one file.
`recv` writes its equal bytes again, which moves its change time, so `send` says that the file "changed while it was
being sent", and both exit 1. No byte has changed. Release 0.4 succeeds. CONTROL=1 gives `recv` an equal copy."""

from lib.commands import *

write("data", os.urandom(200 * MB))
if CONTROL:
    shutil.copy("data", "copy")
receiver, sender = recv(out="copy" if CONTROL else "data", timeout="20s"), send(timeout="20s")
codes = [receiver.wait(), sender.wait()]
verdict(codes != [0, 0], f"recv and send exited {codes}: {sender.last_error}")
