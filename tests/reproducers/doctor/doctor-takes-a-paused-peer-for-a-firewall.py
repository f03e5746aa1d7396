#!/usr/bin/env -S python3 -B
"""The connecting doctor is stopped for 4.5 s, between its own measurements and its peer's. The listener says that no
port works and leaves, and the other fails. CONTROL=1 does not stop it."""

import time

from lib.rig import CONTROL, play, until
from lib.routed import bytes_toward, doctors, finding, make_hosts, pause


def script():
    make_hosts("200mbit")
    listening, connecting = doctors("--no-load")
    until(lambda: bytes_toward("two") > 100_000, "the first probes were well under way")
    time.sleep(0.7)
    if not CONTROL:
        pause(connecting, 4.5)
    codes = listening.wait(), connecting.wait()
    ports = finding(listening, "two", "ports")
    return ports.startswith("CHANGE") or listening.out != connecting.out, f"they exited {codes}; {ports}"


play(script)
