#!/usr/bin/env -S python3 -B
"""The output is removed while the receiver reads it for the last time, which takes as long as reading the whole file.
Both ends exit 0, and there is no output. CONTROL=1 leaves it in place."""

from lib.commands import *

write("data", os.urandom(20 * MB))
write("hold", "")  # The receiver first reads its output when the end has arrived, so this only marks that moment.
receiver, sender = recv(env=disk("/copy", "read", hold="hold")), send()
until(lambda: os.path.exists("hold.reached"), "the receiver began its last check")
if not CONTROL:
    os.remove("copy")
os.remove("hold")
codes = sender.wait(), receiver.wait()
verdict(
    0 in codes and not same("data", "copy"),
    f"send exited {codes[0]} and recv {codes[1]}; the output exists: {os.path.exists('copy')}",
)
