#!/usr/bin/env -S python3 -B
"""L9: a scenario has `longest_absence`, which only the simulator plays, and is run on real processes. A worker is
stopped for 2 s with no event to excuse it, so a burst is far over its bound. The audit puts that down to the noise that
was never played: promise 3 is `untested`, and it exits 0. CONTROL=1 leaves the key out."""

from lib.lab import audit_with_a_late_burst, lone_job, verdict
from lib.rig import CONTROL, play


def script():
    audit = audit_with_a_late_burst(lone_job(5, fabric="" if CONTROL else 'longest_absence = "100ms"'))
    return audit.wait() in (0, 4), f"the audit exited {audit.wait()}: {verdict(audit, 3)}"


play(script)
