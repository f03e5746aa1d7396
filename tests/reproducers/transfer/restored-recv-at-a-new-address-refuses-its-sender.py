#!/usr/bin/env -S python3 -B
"""A `recv` is killed, and is started at another address without its state folder, as when a pod moves first.
It is stopped again, and gets its own folder back. It then refuses its sender, however often both are run, although the
address, key, name and output are right. CONTROL=1 keeps one address throughout."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

write("data", os.urandom(40 * MB))
transfer_part(5 * MB)
address = AT if CONTROL else "127.0.0.2:9000"
receiver = recv(state="empty-state", at=address, timeout="10s")
sender = send("--burst", "1MB", "--every", "100ms", to=address, timeout="10s")
until(lambda: sender.acked >= 10 * MB, "the transfer went on without the state")
sender.kill()
receiver.kill()
for _ in range(3):
    receiver, sender = recv(at=address, timeout="8s"), send(to=address, timeout="8s")
    codes = sender.wait(), receiver.wait()
    if codes == (0, 0):
        break
verdict(
    codes != (0, 0) or not same("data", "copy"),
    f"the last run gave {codes}; send: {sender.last_error!r}; recv: {receiver.last_error!r}",
)
