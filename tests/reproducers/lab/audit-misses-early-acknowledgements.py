#!/usr/bin/env -S python3 -B
"""The logs of a simulation, which has one clock, are edited so that every burst is acknowledged 40 ms early. That is
a quarter of a burst before the receiver holds it. The audit keeps promise 1. CONTROL=1 moves them by 60 ms, which it
catches."""

from lib.two_jobs import *


def earlier(rows):
    for row in rows:
        if row[2] == "acknowledged":
            row[0] = str(int(row[0]) - (60 if CONTROL else 40) * 1_000_000)
    return sorted(rows, key=lambda row: int(row[0]))


sim(scenario(), "out")
edit_logs("out", earlier)
audit = taketurns("audit", "out")
verdict(audit.code != 1, f"audit exited {audit.code}; promise 1 is {outcome(audit, 1)}")
