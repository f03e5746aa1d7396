#!/usr/bin/env -S python3 -B
"""The source is replaced in the middle of the transfer in the usual safe way, by renaming a new file over it. Both ends
exit 0 with the old version, where the manual promises `diverged`. CONTROL=1 leaves the source alone."""

from lib.commands import *

write("data", os.urandom(10 * MB))
write("next", os.urandom(10 * MB))
receiver, sender = recv(), send("--burst", "1MB", "--every", "100ms")
until(lambda: sender.acked >= 2 * MB, "part of the file was acknowledged")
if not CONTROL:
    os.rename("next", "data")
codes = sender.wait(), receiver.wait()
right = same("data", "copy")
verdict(codes[0] == 0 and not right, f"send exited {codes[0]} and recv {codes[1]}; the copy equals the source: {right}")
