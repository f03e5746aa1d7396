#!/usr/bin/env -S python3 -B
"""Three files go one after another over one port, each with its own state folders and output. The batch is
interrupted after the first, and both loops are run again, the sender's 2 s later. The finished first `recv` has left
by then, so the finished first `send` fills the second output, and so on. CONTROL=1 gives each file its own port."""

from lib.commands import *

names = ["a", "b", "c"]
for name in names:
    write(name, os.urandom(2 * MB))
batch(names[:1], own_ports=CONTROL)
codes = batch(names, own_ports=CONTROL, senders_delay=2)
wrong = [name for name in names if codes.get(("recv", name)) == 0 and not same(name, f"{name}.copy")]
print("exit codes:", {" ".join(key): code for key, code in sorted(codes.items())})
verdict(wrong, f"outputs that hold another file, although their recv exited 0: {len(wrong)} of 3")
