#!/usr/bin/env -S python3 -B
"""XDG_CONFIG_HOME lies in a user's folder that does not exist yet, on a writable disk. `recv` does not make that folder
for its key, and silently takes one from /tmp. It then makes the folder for its state. So `send`, on the same machine
with the same settings, creates another key, and the two never hear each other. CONTROL=1 makes the user's folder
first."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

os.chdir("/run")
os.environ.update(WORK="/run", XDG_CONFIG_HOME="/run/user/.config")
sh("mount -t tmpfs none /tmp")
if CONTROL:
    os.mkdir("user")
write("data", os.urandom(MB))
receiver = Process([T, "recv", "--listen", AT, "--state", "user/recv-state", "--out", "copy", "--timeout", "4s"])
until(lambda: os.path.exists("copy"), "recv had started")
sender = Process([T, "send", "--to", AT, "--state", "user/send-state", "--timeout", "4s", "data"])
codes = sender.wait(), receiver.wait()
verdict(
    codes != (0, 0), f"send and recv exited with {codes}, and the keys are {sh('find /tmp user -name key').split()}"
)
