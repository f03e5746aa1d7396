#!/usr/bin/env -S python3 -B
"""Any earlier release (OLD_TAKETURNS) begins or finishes a transfer, and either state may then be lost. This build must
complete it under a name, and an end that had finished must fail alone, since only its peer can confirm that.
CONTROL=1 begins it on this build."""

import itertools
import os
import shutil
from pathlib import Path

from lib.rig import CONTROL, MB, PROGRAM, Process, cannot, play, recv, send, until

OLD = PROGRAM if CONTROL else Path(os.environ.get("OLD_TAKETURNS", "missing")).resolve()
AT = "127.0.0.1:9000"


def begin(is_finished):
    pace = [] if is_finished else ["--burst", "2MB", "--every", "100s"]
    receiver = Process(OLD, "recv", "--listen", AT, "--key", "key", "--state", "recv-state", "--out", "copy")
    sender = Process(OLD, "send", "--to", AT, "--key", "key", "--state", "send-state", *pace, "data")
    until(lambda: sender.acked >= 2 * MB, "a part was acknowledged")
    for end in (sender, receiver):
        end.wait() if is_finished else end.kill()


def resumes(is_finished, lost):
    begin(is_finished)
    if lost:
        shutil.rmtree(f"{lost}-state")
    elif is_finished and any(end().wait() != 1 for end in (send, recv)):
        return False
    ends = recv(), send()
    return [end.wait() for end in ends] == [0, 0] and Path("copy").read_bytes() == Path("data").read_bytes()


def script():
    if not OLD.exists():
        cannot("OLD_TAKETURNS does not name an earlier release")
    Path("data").write_bytes(os.urandom(5 * MB))
    failed = []
    for case in itertools.product((False, True), (None, "send", "recv")):
        if not resumes(*case):
            failed.append(case)
        Path("copy").unlink()
        for folder in ("send-state", "recv-state"):
            shutil.rmtree(folder)
    return bool(failed), f"cases that did not resume, by whether finished and the lost state: {failed}"


play(script)
