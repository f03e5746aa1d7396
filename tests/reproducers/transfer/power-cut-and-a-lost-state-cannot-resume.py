#!/usr/bin/env -S python3 -B
"""F2: a power cut leaves garbage after the acknowledged bytes, and the receiver's state folder is lost too. The
transfer then fails with `diverged`. CONTROL=1 keeps the folder."""

from lib.commands import *

write("data", os.urandom(50 * MB))
transfer_part(MB)
with open("copy", "ab") as output:
    output.write(b"garbage" * 1000)
if not CONTROL:
    shutil.rmtree("recv-state")
ends = recv(timeout="10s"), send(timeout="10s")
codes = [end.wait() for end in ends]
verdict(codes != [0, 0] or not same("data", "copy"), f"the ends exited {codes}: {ends[0].last_error}")
