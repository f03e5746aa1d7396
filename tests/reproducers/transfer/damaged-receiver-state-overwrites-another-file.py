#!/usr/bin/env -S python3 -B
"""After a finished transfer, the user copies an unrelated file to the output's name. The receiver's state file is
damaged, and both ends are run again. The manual promises `diverged`, with the file left untouched. CONTROL=1 damages
nothing."""

import glob

from lib.commands import *

write("data", os.urandom(5 * MB))
transfer()
write("users", os.urandom(8 * MB))
sh("cp users copy")
if not CONTROL:
    for name in glob.glob("recv-state/*.receiver") or cannot("there is no state file"):
        write(name, bytes(os.path.getsize(name)))
receiver, sender = recv(), send()
sender.wait(), receiver.wait()
verdict(
    not same("users", "copy"), f"recv exited {receiver.code}; the user's file is untouched: {same('users', 'copy')}"
)
