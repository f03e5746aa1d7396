#!/usr/bin/env -S python3 -B
"""After a finished transfer, the user changes the output and appends to it. Both state folders are restored from
one backup that was taken during the transfer, and both ends are run again. The manual promises `diverged`, with the
output left untouched, but recv undoes the edit and exits 0. CONTROL=1 keeps the present state folders."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.commands import *

write("data", os.urandom(10 * MB))
transfer_part(2 * MB)
sh("mkdir backup && cp -a recv-state send-state backup")
transfer()
with open("copy", "r+b") as file:
    file.seek(9 * MB)
    file.write(os.urandom(3 * MB))
users = read("copy")
if not CONTROL:
    sh("rm -r recv-state send-state && cp -a backup/* .")
receiver, sender = recv(), send()
sender.wait(), receiver.wait()
print(receiver.err)
verdict(
    read("copy") != users,
    f"recv exited {receiver.code}; the user's file had {len(users)} bytes and has "
    f"{os.path.getsize('copy')}; it is untouched: {read('copy') == users}",
)
