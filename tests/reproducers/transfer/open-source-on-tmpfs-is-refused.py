#!/usr/bin/env -S python3 -B
"""A source on tmpfs is open for writing, but nobody writes it. `send` refuses it with `storage`. CONTROL=1 has it open
for reading."""

from lib.commands import *

os.mkdir("memory")
sh("mount -t tmpfs none memory")
write("memory/data", os.urandom(MB))
with open("memory/data", "rb" if CONTROL else "r+b"):
    receiver, sender = recv(), send(file="memory/data")
    code = sender.wait()
verdict(code != 0 or not same("memory/data", "copy"), f"send exited {code}: {sender.last_error}")
