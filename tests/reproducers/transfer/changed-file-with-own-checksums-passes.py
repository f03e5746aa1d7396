#!/usr/bin/env -S python3 -B
"""A file of records that each end in their own CRC-64 (as xz computes it) is replaced by another version between two
runs. The digest is the same CRC, so it cannot tell the versions apart. CONTROL=1 ends the records in other bytes."""

import lzma

from lib.commands import *


def record():
    body = os.urandom(100_000 - 8)
    packed = lzma.compress(body, check=lzma.CHECK_CRC64, preset=0)
    index = 4 * (int.from_bytes(packed[-8:-4], "little") + 1)
    return body + (os.urandom(8) if CONTROL else packed[-12 - index - 8 : -12 - index])


old, new = (b"".join(record() for _ in range(100)) for _ in range(2))
write("data", old)
transfer_part(4 * MB)
write("data", new)
receiver, sender = recv(), send()
codes = sender.wait(), receiver.wait()
copy = read("copy")
stale = sum(copy[at : at + 100_000] != new[at : at + 100_000] for at in range(0, len(new), 100_000))
verdict(
    0 in codes and stale > 0,
    f"send exited {codes[0]} and recv {codes[1]}; records of 100 that are not the source's: {stale}",
)
