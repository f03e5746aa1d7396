#!/usr/bin/env -S python3 -B
"""Hosts 0 and 1 of three are killed together, and their commands are run again while host 2 keeps going. They begin
another run between them, erase their logs and disks, and fail. CONTROL=1 kills only host 0."""

import time
from pathlib import Path

from lib.lab import logged_bursts, scenario, start_host
from lib.rig import CONTROL, play, until

TRIES = 4  # Host 0 believes the first report, and host 1 sends four for each of host 2's.


def script():
    Path("scenario.toml").write_text(scenario(120, racks=6))
    hosts = [start_host(index, 3) for index in range(3)]
    lost = [0] if CONTROL else [1, 0]

    def count():
        return sum(logged_bursts(f"host{index}") for index in lost)

    until(lambda: count() >= 5, "the run was under way")
    for _ in range(TRIES):
        for index in lost:
            hosts[index].kill()
        time.sleep(0.5)
        before = count()
        for index in lost:
            hosts[index] = start_host(index, 3)
            time.sleep(0.5)
        until(lambda least=before: count() > least or hosts[0].child.poll() is not None, "they rejoined or failed")
        if hosts[0].child.poll() is not None:
            return True, f"their logs had {before} bursts, and have {count()}; host 0 says: {hosts[0].err}"
    return False, f"they rejoined {TRIES} times of {TRIES}, and their logs have {count()} bursts"


play(script)
