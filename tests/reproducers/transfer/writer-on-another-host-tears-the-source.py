#!/usr/bin/env -S python3 -B
"""F7: the source is on a network file system, whose client caches its pages and its attributes for a minute. Another
host rewrites it during the transfer. `send` sees the old times, reads the old pages again, and exits 0 with a mixture
of the two versions. CONTROL=1 has no writer."""

import os
import struct
from pathlib import Path

from lib.rig import CONTROL, MB, play, recv, send, until

OPEN, READ, STATFS = 14, 15, 17
KEEP_CACHE = 2
CACHED_FOR = 60


def script():
    from slow_folder import GETATTR, LOOKUP, SlowFolder

    class Server(SlowFolder):
        """Every name leads to one file."""

        data, changed = os.urandom(10 * MB), 1

        def handle(self, kind, request, node, body):
            size, time = len(self.data), self.changed
            attributes = struct.pack("6Q10I", 2, size, 0, time, time, time, 0, 0, 0, 0o100644, 1, 0, 0, 0, 4096, 0)
            if kind == LOOKUP:
                self.answer(request, struct.pack("4Q2I", 2, 0, CACHED_FOR, CACHED_FOR, 0, 0) + attributes)
            elif kind == GETATTR and node == 2:
                self.answer(request, struct.pack("Q8x", CACHED_FOR) + attributes)
            elif kind == OPEN:
                self.answer(request, struct.pack("Q2I", 0, KEEP_CACHE, 0))
            elif kind == STATFS:
                self.answer(request, bytes(80))
            elif kind == READ:
                offset, length = struct.unpack_from("8xQI", body)
                self.answer(request, self.data[offset : offset + length])
            else:
                super().handle(kind, request, node, body)

    server = Server("/run/server", is_read_only=True)
    versions = [server.data, os.urandom(10 * MB)]
    receiver, sender = recv(), send("--burst", "5MB", "--every", "2s", file="/run/server/data")
    until(lambda: sender.acked > 0, "a part was acknowledged")
    if not CONTROL:
        server.data, server.changed = versions[1], 2
    codes = sender.wait(), receiver.wait()
    is_torn = Path("copy").read_bytes() not in versions
    is_right = "diverged" in sender.err if codes == (1, 1) and not CONTROL else codes == (0, 0) and not is_torn
    return not is_right, f"send and recv exited {codes}; the output is neither version: {is_torn}"


play(script, needs_root=True)
