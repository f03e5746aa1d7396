#!/usr/bin/env -S python3 -B
"""An acknowledged output is restored from a backup as a sparse file, without its state folder, and both ends are run
again to confirm it. `recv` writes the equal bytes again, which gives the holes new blocks. If the disk fails for a
moment meanwhile, those blocks keep what they held before, so a file that was whole now holds garbage, and every later
run fails with `diverged`. Release 0.4 only reads it. CONTROL=1 leaves the disk error out."""

import contextlib
import os
import time
from pathlib import Path

from lib.rig import CONTROL, MB, cannot, play, recv, send, sh
from lib.volume import Volume

OUT = "disk/copy"


def transfer():
    ends = recv(out=OUT), send(file="data")
    return [end.wait() for end in ends], ends[0].err


def script():
    volume = Volume("disk")
    sh("head -c 100M /dev/urandom > disk/old && sync -f disk && rm disk/old && sync -f disk")
    data = b"".join(os.urandom(MB // 4) + bytes(MB // 4) for _ in range(40))
    Path("data").write_bytes(data)
    if transfer()[0] != [0, 0]:
        cannot("a plain transfer failed")
    sh(f"mv {OUT} backup && rm -r recv-state && cp --sparse=always backup {OUT} && sync -f disk")

    receiver, sender = recv(out=OUT), send("--burst=1MB", "--every=100ms", file="data")
    while sender.acked == 0 and sender.child.poll() is None:
        time.sleep(0.01)
    with contextlib.nullcontext() if CONTROL else volume.outage():
        time.sleep(0.5)
    print("the run that confirms it exited", receiver.wait(), sender.wait())
    volume.reboot()
    codes, error = transfer()
    wrong = sum(one != other for one, other in zip(data, Path(OUT).read_bytes(), strict=True))
    return wrong > 0 or any(codes), f"{wrong} acknowledged bytes differ, and the next run exited {codes}: {error}"


play(script, needs_root=True)
