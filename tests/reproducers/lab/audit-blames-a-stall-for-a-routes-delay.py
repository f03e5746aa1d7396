#!/usr/bin/env -S python3 -B
"""L9: each of a route's four links has 80 ms of delay, and the way of the acks is cut. The sender shows a stall within
a second of the last ack. The receiver can learn of it only from the sender, and the audit's 1.25 s leave out the time
that the last ack and that news are on their way: promise 2 is BROKEN. CONTROL=1 has 8 ms on each link."""

from pathlib import Path

from lib.lab import cut, scenario, verdict
from lib.rig import CONTROL, play, taketurns


def script():
    text = scenario(8, racks=2).replace("[fabric]", f'[fabric]\ndelay = "{8 if CONTROL else 80}ms"')
    for at in range(3000, 3600, 100):
        Path("scenario.toml").write_text(text + cut(f"{at}ms", "3s", ("rack1", "spine0")) + "one_way = true\n")
        taketurns("sim", "scenario.toml", "--out", "run")
        said = verdict(taketurns("audit", "run"), 2)
        if "BROKEN" in said:
            break
    return "BROKEN" in said, said


play(script)
