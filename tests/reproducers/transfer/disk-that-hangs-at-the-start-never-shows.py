#!/usr/bin/env -S python3 -B
"""A file server is already dead when send or recv starts, so the first call on one of its files hangs. Each should exit
with `storage` at its timeout of 1 s. With CONTROL=1 the disk hangs only in the first sync or read, which is watched."""

from lib.commands import *

os.mkdir("server")
for name in ("data", "server/data"):
    write(name, os.urandom(MB))
write("hold", "")
hung = {"env": disk("server", "sync read" if CONTROL else "open sync read", hold="hold"), "timeout": "1s"}
cases = {
    "recv's output": recv(at="127.0.0.1:9001", state="a", out="server/copy", **hung),
    "recv's state": recv(at="127.0.0.1:9002", state="server/b", out="copy", **hung),
    "send's source": send(state="c", file="server/data", **hung),
    "send's state": send(state="server/d", **hung),
}
time.sleep(12)
silent = [name for name, process in cases.items() if process.code is None]
os.remove("hold")
verdict(silent, f"still waiting after 12 s, with a timeout of 1 s: {len(silent)} of 4 {silent}")
