#!/usr/bin/env -S python3 -B
"""After a finished transfer, the user changes the output and appends to it. The receiver's state folder is restored
from a backup taken during the transfer, and both ends are run again. The manual promises `diverged`, with the output
left untouched. CONTROL=1 keeps the present state folder."""

from lib.commands import *

write("data", os.urandom(10 * MB))
transfer_part(2 * MB)
shutil.copytree("recv-state", "backup")
transfer()
with open("copy", "r+b") as file:
    file.seek(9 * MB)
    file.write(os.urandom(3 * MB))
users = read("copy")
if not CONTROL:
    sh("rm -r recv-state && cp -a backup recv-state")
receiver, sender = recv(), send()
sender.wait(), receiver.wait()
verdict(
    read("copy") != users,
    f"recv exited {receiver.code}; the user's file had {len(users)} bytes and has "
    f"{os.path.getsize('copy')}; it is untouched: {read('copy') == users}",
)
