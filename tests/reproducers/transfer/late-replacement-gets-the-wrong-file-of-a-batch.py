#!/usr/bin/env -S python3 -B
"""F2, F4 and F6: a batch over one port has delivered its first file when the receiving machine is lost. Both loops are
run again, in the same order, but the replacement comes up later than the timeout. The finished `send` of the first file
exits 0 alone (FileSender::end), so its loop goes on. The second file lands in the first one's output, and both of those
ends exit 0, since they have met nobody yet. CONTROL=1 starts the replacement within the timeout."""

import os
import shutil
import threading
import time
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send

NAMES = ["a", "b"]


def loop(end, names, codes):
    for name in names:
        state, named = f"{end}-{name}", f"--name={name}"
        process = send(named, file=name, state=state) if end == "send" else recv(named, out=f"{name}.copy", state=state)
        codes[state] = process.wait()
        if codes[state] != 0:
            return


def batch(names, receivers_delay):
    codes = {}
    sending = threading.Thread(target=loop, args=("send", names, codes))
    sending.start()
    time.sleep(receivers_delay)
    loop("recv", names, codes)
    sending.join()
    return codes


def script():
    for name in NAMES:
        Path(name).write_bytes(os.urandom(MB))
    if any(batch(NAMES[:1], 0).values()):
        cannot("a plain transfer failed")
    shutil.rmtree("recv-a")
    Path("a.copy").unlink()
    codes = batch(NAMES, 1 if CONTROL else 6)
    is_wrong = Path("a.copy").read_bytes() == Path("b").read_bytes()
    return is_wrong, f"exit codes {codes}; a.copy holds b: {is_wrong}"


play(script)
