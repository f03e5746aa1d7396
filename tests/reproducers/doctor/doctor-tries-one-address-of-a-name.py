#!/usr/bin/env -S python3 -B
"""A name has an address of each kind, and the other doctor listens on only one. `send` tries both. `doctor --to` tried
the first, and blamed the firewall. CONTROL=1 gives it the address."""

from pathlib import Path

from lib.rig import CONTROL, PROGRAM, Process, play, sh, taketurns

SHARED = ["--key", "key", "--timeout", "20s", "--no-load"]


def script():
    Path("hosts").write_text("127.0.0.1 both\n::1 both\n")
    sh("mount --bind hosts /etc/hosts")
    sh("ip -6 route get ::1")
    for address, more in (("127.0.0.1:9000", []), ("[::1]:9000", []), ("[::1]:9000", ["--interface", "lo"])):
        listener = Process(PROGRAM, "doctor", "--listen", address, *SHARED)
        doctor = taketurns("doctor", "--to", address if CONTROL else "both:9000", *SHARED, *more)
        if doctor.wait() == 1:
            return True, doctor.err
        listener.wait()
    return False, "the doctors met at either address"


play(script)
