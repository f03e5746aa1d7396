#!/usr/bin/env -S python3 -B
"""The receiving machine is replaced by an empty one at the same address, and both commands are run again with
the default timeout. recv starts 5 s after send. By then send has printed that the whole file is acknowledged, and has
exited 0. CONTROL=1 starts recv 1 s after send."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.commands import *

write("data", os.urandom(5 * MB))
transfer()
os.remove("copy")
shutil.rmtree("recv-state")
sender = send(timeout="30s")
time.sleep(1 if CONTROL else 5)
receiver = recv(timeout="30s")
if sender.wait() is None:
    cannot("send did not end")
receiver.wait(5)
print(sender.err)
verdict(
    (sender.code == 0 or sender.acked > 0) and not same("data", "copy"),
    f"send exited {sender.code} after 'acked {sender.acked}'; bytes in the output: {os.path.getsize('copy')}",
)
