#!/usr/bin/env -S python3 -B
"""F2, F6 and the changelog's "state folders of earlier releases resume as they are": under release 0.2 a delivered
output is removed, and the power fails while it is sent again, which leaves zeros after the acknowledged bytes. The
machines come back upgraded, and every rerun fails with `diverged`. An old claim has no count of acknowledged bytes, so
OutputClaim::note_acknowledged drops it. CONTROL=1 resumes with release 0.2."""

import os
from pathlib import Path

from lib.rig import CONTROL, MB, PROGRAM, Process, cannot, play, until

OLD = Path(os.environ.get("OLD_TAKETURNS", "missing")).resolve()


def start(program, *more):
    options = ["--key", "key", "--timeout", "4s"]
    receiver = Process(program, "recv", "--listen", "127.0.0.1:9000", "--state", "recv", "--out", "copy", *options)
    return Process(program, "send", "--to", "127.0.0.1:9000", "--state", "send", *options, *more, "data"), receiver


def script():
    if not OLD.is_file():
        cannot("set OLD_TAKETURNS to the program of release 0.2")
    data = os.urandom(8 * MB)
    Path("data").write_bytes(data)
    if [end.wait() for end in start(OLD)] != [0, 0]:
        cannot("a plain transfer failed")
    Path("copy").unlink()
    sender, receiver = start(OLD, "--burst", "1MB", "--every", "500ms")
    until(lambda: 2 * MB <= sender.acked < len(data), "part of the file was acknowledged")
    receiver.kill()
    sender.kill()
    with Path("copy").open("ab") as copy:
        copy.write(bytes(4096))
    sender, receiver = start(OLD if CONTROL else PROGRAM)
    codes = sender.wait(), receiver.wait()
    return codes != (0, 0) or Path("copy").read_bytes() != data, f"send and recv exited {codes}: {receiver.err}"


play(script)
