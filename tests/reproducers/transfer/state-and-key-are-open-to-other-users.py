#!/usr/bin/env -S python3 -B
"""Under a umask of 002, as on many shared clusters, the group may write the state files, and so make a stream skip
or repeat data. A key file that everyone can read draws no word. CONTROL=1 uses a umask of 077 and a private key
file."""

import glob

from lib.commands import *

write("data", os.urandom(MB))
os.umask(0o077 if CONTROL else 0o002)
transfer()
names = ["recv-state", "send-state", *glob.glob("*-state/*")]
exposed = [name for name in names if os.stat(name).st_mode & 0o022]
os.chmod("key", 0o600 if CONTROL else 0o644)
receiver, sender = recv(), send()
sender.wait(), receiver.wait()
is_silent = not CONTROL and sender.code == 0 and "key" not in sender.err
verdict(
    exposed or is_silent,
    f"state files and folders that others may write: {len(exposed)} of {len(names)}; "
    f"a key file that all can read was taken in silence: {is_silent}",
)
