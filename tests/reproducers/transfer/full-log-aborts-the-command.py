#!/usr/bin/env -S python3 -B
"""A command whose standard error is on a full disk dies of SIGABRT when it has anything to say, instead of exiting with
its documented code. CONTROL=1 gives it a log with room."""

import resource

from lib.commands import *

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
write("data", "x")
log = open("/dev/null" if CONTROL else "/dev/full", "w")
cases = {
    "send": (send(timeout="500ms", stderr=log), 1),
    "recv": (recv(at="127.0.0.1:9001", timeout="500ms", stderr=log), 1),
    "doctor": (Process([T, "doctor", "--to", AT, "--key", "key", "--timeout", "500ms"], stderr=log), 1),
    "audit": (Process([T, "audit", "missing"], stderr=log), 3),
}
codes = {name: process.wait() for name, (process, _) in cases.items()}
verdict(any(codes[name] != due for name, (_, due) in cases.items()), f"exit codes, where -6 is SIGABRT: {codes}")
