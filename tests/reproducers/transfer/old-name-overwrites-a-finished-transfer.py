#!/usr/bin/env -S python3 -B
"""The transfer of one version of a file is interrupted. The next version, which begins with the same bytes, is sent to
the same output under its own name, and finishes. Then the first commands run again. Their claim on the output has
outlived the second transfer, in the same state folder, so `recv` takes its acknowledged bytes for a power cut's
garbage. It puts the old version back, and both ends exit 0. CONTROL=1 has versions that differ from the first byte, and
gets `diverged`."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

frozen_layers = os.urandom(4 * MB)
write("step-100", frozen_layers + os.urandom(4 * MB))
write("step-200", (os.urandom(4 * MB) if CONTROL else frozen_layers) + os.urandom(4 * MB))


def start(name, *pace):
    return recv("--name", name), send("--name", name, *pace, file=name)


receiver, sender = start("step-100", "--burst", "2MB", "--every", "60s")
until(lambda: sender.acked >= 2 * MB, "a part was acknowledged")
sender.kill(), receiver.kill()
if CONTROL:
    os.remove("copy")
if [end.wait() for end in start("step-200")] != [0, 0] or not same("step-200", "copy"):
    cannot("the second transfer failed")
codes = [end.wait() for end in start("step-100")]
holds = "the finished transfer" if same("step-200", "copy") else "the older version"
verdict(not same("step-200", "copy"), f"the old commands exited with {codes}, and the output holds {holds}")
