#!/usr/bin/env -S python3 -B
"""F6, O8 and O9: one file goes to two receivers. Release 0.2 (OLD_TAKETURNS) began it toward the first. After the
upgrade the sender's state is lost, and it serves the second. Toward the first, both ends then fail with `diverged` on
every run, although no byte differs. The sender's saved cursor and history are fingerprints, and
Outbox::on_frame(Answer) switches to the receiver's CRC and saves that kind beside them. CONTROL=1 begins the transfer
on this build."""

import os
import shutil
from pathlib import Path

from lib.rig import CONTROL, MB, PROGRAM, Process, cannot, play

OLD = Path(os.environ["OLD_TAKETURNS"]).resolve() if "OLD_TAKETURNS" in os.environ else None


def transfer(program, port):
    both, at = ["--key", "key", "--timeout", "4s"], f"127.0.0.1:{port}"
    receiver = Process(program, "recv", *both, "--listen", at, "--state", f"state-{port}", "--out", f"copy-{port}")
    sender = Process(program, "send", *both, "--to", at, "--state", "send-state", "data")
    return (sender.wait(), receiver.wait()), sender.err


def script():
    if not OLD:
        cannot("OLD_TAKETURNS does not name release 0.2")
    Path("data").write_bytes(os.urandom(3 * MB))
    first = transfer(PROGRAM if CONTROL else OLD, 9000)
    shutil.rmtree("send-state")
    second = transfer(PROGRAM, 9001)
    if (first[0], second[0]) != ((0, 0), (0, 0)):
        cannot(f"a plain transfer failed: {first} {second}")
    codes, error = [transfer(PROGRAM, 9000) for _ in range(2)][-1]
    return codes != (0, 0), f"toward the first receiver, send and recv exited {codes} at the second try: {error}"


play(script)
