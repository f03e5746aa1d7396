#!/usr/bin/env -S python3 -B
"""The doctor is stopped for 0.3 s while it loads a path of 200 Mbit/s. It says that the path carries under 1 Mbit/s.
CONTROL=1 does not stop it."""

import re

from lib.rig import CONTROL, MB, cannot, play, until
from lib.routed import bytes_toward, doctors, finding, make_hosts, pause


def script():
    make_hosts("200mbit")
    listening, connecting = doctors("--nic-rate", "200Mbit")
    until(lambda: bytes_toward("two") > 5 * MB, "the long spell of load began")
    if not CONTROL:
        pause(connecting, 0.3)
    if 1 in (listening.wait(), connecting.wait()):
        cannot(f"the doctors failed: {listening.err} {connecting.err}")
    rate = finding(connecting, "one", "rate")
    stated = re.search(r"carries ([\d.]+)(\w+)", rate)
    return rate.startswith("CHANGE") or bool(stated and (stated[2] != "Mbit" or float(stated[1]) < 160)), rate


play(script)
