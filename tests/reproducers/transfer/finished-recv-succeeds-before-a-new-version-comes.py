#!/usr/bin/env -S python3 -B
"""A nightly script sends the same path under the same name, with the default timeout. On the second night send
starts 5 s after recv. The manual promises `diverged`, but recv exits 0 with the first night's file.
CONTROL=1 starts send 1 s after recv."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.commands import *

write("data", os.urandom(5 * MB))
transfer()
write("data", os.urandom(5 * MB))
receiver = recv(timeout="30s")
time.sleep(1 if CONTROL else 5)
sender = send(timeout="30s")
if receiver.wait() is None:
    cannot("recv did not end")
print(receiver.err)
right = same("data", "copy")
verdict(receiver.code == 0 and not right, f"recv exited {receiver.code}; its output is the sender's file: {right}")
