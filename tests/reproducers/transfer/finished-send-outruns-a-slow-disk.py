#!/usr/bin/env -S python3 -B
"""A finished transfer's output is lost. As the manual says, `recv` is started first, and `send` a second later. The
receiver's disk is busy, and takes 3 s for a sync, which is far within the timeout. `recv` answers nobody until it has
synced its new output and that one's folder. So `send` hears no receiver, prints that all is acknowledged, and exits 0.
The output stays empty. CONTROL=1 has a quick disk."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

write("data", os.urandom(MB))
os.mkdir("outputs")
if [end.wait() for end in (recv(out="outputs/copy"), send())] != [0, 0]:
    cannot("a plain transfer failed")
os.remove("outputs/copy")
receiver = recv(out="outputs/copy", timeout="20s", env=disk("outputs", "sync", 1 if CONTROL else 3000))
time.sleep(1)
sender = send(timeout="20s")
codes = sender.wait(), receiver.wait()
verdict(
    not same("data", "outputs/copy"),
    f"send and recv exited with {codes}, send printed acked {sender.acked}, and the output has "
    f"{os.path.getsize('outputs/copy')} bytes",
)
