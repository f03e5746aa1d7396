#!/usr/bin/env -S python3 -B
"""F7: release 0.2 delivered 2,000 of a file's 3,000 bytes. After the upgrade the source changes in that part, in a way
that leaves its CRC-64 as it was, as happens to records that end in their own CRC. The transfer must fail with
`diverged`, and resume once the source is as before. CONTROL=1 makes a change that the CRC shows."""

import shutil
from pathlib import Path

from lib.rig import CONTROL, play, recv, send

OLD_STATE = Path(__file__).resolve().parents[2] / "sim/protocol/old-state"
POLYNOMIAL = (0xC96C5795D7870F42 << 1 | 1).to_bytes(9, "little")


def transfer(source):
    Path("data").write_bytes(source)
    receiver, sender = recv(), send()
    return sender.wait(), receiver.wait()


def script():
    source = bytes(index * 7 % 251 for index in range(3000))
    Path("copy").write_bytes(source[:2000])
    for folder, role in (("send-state", "sender"), ("recv-state", "receiver")):
        Path(folder).mkdir()
        shutil.copy(OLD_STATE / f"1d80f44-unfinished.{role}", f"{folder}/{b'file'.hex()}.{role}")
    change = (b"\1" if CONTROL else POLYNOMIAL).ljust(len(source), b"\0")
    changed = transfer(bytes(a ^ b for a, b in zip(source, change, strict=True)))
    restored = transfer(source)
    is_right = changed == (1, 1) and restored == (0, 0) and Path("copy").read_bytes() == source
    return not is_right, f"send and recv exited {changed} with the changed source, and {restored} with the first one"


play(script)
