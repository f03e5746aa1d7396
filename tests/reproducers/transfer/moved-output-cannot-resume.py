#!/usr/bin/env -S python3 -B
"""After a power cut has left garbage behind the acknowledged bytes, the receiver's output and state folder are
copied together to a new disk. The garbage should be replaced, but the transfer fails for good. CONTROL=1 leaves both
where they are."""

from lib.commands import *

write("data", os.urandom(10 * MB))
transfer_part(2 * MB)
with open("copy", "ab") as file:
    file.write(bytes(100_000))
if not CONTROL:
    sh("mkdir new && cp -a copy recv-state new && rm -r copy recv-state && mv new/* .")
receiver, sender = recv(), send()
codes = sender.wait(), receiver.wait()
verdict(
    codes != (0, 0) or not same("data", "copy"), f"send exited {codes[0]} and recv {codes[1]} {receiver.last_error}"
)
