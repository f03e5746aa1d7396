#!/usr/bin/env -S python3 -B
"""F4 and O8: release 0.2 (OLD_TAKETURNS) delivered the first file of a batch. After the upgrade the receiving host goes
on with the second output, and the sending host runs its loop from the top. The first `send` has met its receiver, but
format 1 names none, so it takes the second `recv` for its own on an empty disk. The first file lands in the second
output, and both exit 0. CONTROL=1 delivers the first file on this build, and the two then refuse each other."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, PROGRAM, Process, cannot, play

OLD = Path(os.environ.get("OLD_TAKETURNS", "missing")).resolve()


def named(path):
    return {**os.environ, "TAKETURNS_TRANSFER": Path(path).stem}


def transfer(program, file, out):
    both, at = ["--key", "key", "--timeout", "2s"], "127.0.0.1:9000"
    receiver = Process(program, "recv", *both, "--listen", at, "--state", f"{out}.state", "--out", out, env=named(out))
    sender = Process(program, "send", *both, "--to", at, "--state", f"{file}.state", file, env=named(file))
    return sender.wait(), receiver.wait()


def script():
    first = PROGRAM if CONTROL else OLD
    if not first.exists():
        cannot("OLD_TAKETURNS does not name release 0.2")
    Path("one").write_bytes(os.urandom(MB))
    if transfer(first, "one", "one.copy") != (0, 0):
        cannot("a plain transfer failed")
    codes = transfer(PROGRAM, "one", "two.copy")
    size = Path("two.copy").stat().st_size
    return size > 0, f"send and recv exited {codes}, and the second output holds {size} bytes of the first file"


play(script)
