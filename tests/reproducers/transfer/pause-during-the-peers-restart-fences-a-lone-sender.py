#!/usr/bin/env -S python3 -B
"""recv is killed, and is run again 5 s later with its own state, well within the default timeout. Meanwhile send is
paused for 4 s. It has no successor, but fails with `fenced`. CONTROL=1 pauses it for 1 s."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.commands import *

write("data", os.urandom(10 * MB))
receiver, sender = recv(timeout="30s"), send("--burst", "1MB", "--every", "200ms", timeout="30s")
until(lambda: sender.acked >= 2 * MB, "part of the file was acknowledged")
receiver.kill()
pause = 1 if CONTROL else 4
sender.child.send_signal(signal.SIGSTOP)
time.sleep(pause)
sender.child.send_signal(signal.SIGCONT)
time.sleep(5 - pause)
receiver = recv(timeout="30s")
sender.wait()
print(sender.last_error)
verdict(sender.code != 0 or not same("data", "copy"), f"send exited {sender.code} after 'acked {sender.acked}'")
