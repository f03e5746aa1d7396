#!/usr/bin/env -S python3 -B
"""A whole output is sparse, and its disk has little room. Without a state folder, `recv` writes the equal bytes again,
fills the disk and fails with `storage`, although nothing is missing. An output that shares its blocks with a backup, as
after `cp` on XFS, fails likewise. Release 0.4 succeeds. CONTROL=1 gives the disk room for the holes."""

from lib.commands import *

write("data", os.urandom(MB) + bytes(30 * MB) + os.urandom(MB))
sh(f"mkdir disk && mount -t tmpfs -o size={64 if CONTROL else 16}m none disk && cp --sparse=always data disk/copy")
receiver, sender = recv(out="disk/copy"), send()
codes = [receiver.wait(), sender.wait()]
verdict(codes != [0, 0], f"recv and send exited {codes}: {receiver.last_error}")
