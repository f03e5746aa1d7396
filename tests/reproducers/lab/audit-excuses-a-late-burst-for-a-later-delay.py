#!/usr/bin/env -S python3 -B
"""L9: a burst of 60 ms has been stuck for 1.5 s, with no event to excuse it, when a link begins to lose and delay
packets. The audit takes that delay to have put the bound out of reach from the burst's start, and promise 3 is `kept`.
CONTROL=1 has the loss without the delay."""

from lib.lab import audit_with_a_late_burst, lone_job, verdict
from lib.rig import CONTROL, play

EVENT = '[[event]]\nat = "2.5s"\nfor = "100ms"\ndo = "degrade"\nlink = ["left", "right"]\nloss = 0.1\n'


def script():
    audit = audit_with_a_late_burst(lone_job(5) + EVENT + ("" if CONTROL else 'delay = "100ms"\n'))
    return audit.wait() in (0, 4), f"the audit exited {audit.wait()}: {verdict(audit, 3)}"


play(script)
