#!/usr/bin/env -S python3 -B
"""The output is made read-only while `recv` has it open, as by `chmod -R a-w` on a folder of checkpoints. Every byte
arrives, but `recv` may not remove its mark, so both ends fail. Release 0.4 succeeds. CONTROL=1 sets a mode that lets
the owner write."""

from lib.commands import *

write("data", os.urandom(10 * MB))
without_privileges = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"]
receiver = Process([*without_privileges, T, "recv", "--listen", AT, "--key=key", "--state=recv-state", "--out=copy"])
sender = send("--burst", "1MB", "--every", "100ms")
until(lambda: sender.acked >= 2 * MB, "part of the file was acknowledged")
os.chmod("copy", 0o640 if CONTROL else 0o444)
codes = [receiver.wait(), sender.wait()]
verdict(codes != [0, 0], f"the ends exited {codes}, with equal files: {same('data', 'copy')}. {receiver.err}")
