#!/usr/bin/env -S python3 -B
"""The source is renamed while `send` has it open. No byte changes, yet the transfer fails with `diverged`. CONTROL=1
leaves its name alone."""

from lib.commands import *

data = os.urandom(10 * MB)
write("data", data)
receiver, sender = recv(), send("--burst", "1MB", "--every", "300ms")
until(lambda: sender.acked > 0, "part of the file was acknowledged")
if not CONTROL:
    os.rename("data", "renamed")
codes = [receiver.wait(), sender.wait()]
verdict(codes != [0, 0] or read("copy") != data, f"the ends exited {codes}: {sender.last_error}")
