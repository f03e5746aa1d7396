#!/usr/bin/env -S python3 -B
"""T1: unlike jobs load a chain of links to less than its rate, in the simulator, and some bursts take twice their
equal-share time. Release 0.2 keeps the bound here. CONTROL=1 plays it under `fair`."""

from pathlib import Path

from lib.rig import CONTROL, cannot, play, taketurns

FABRIC = """seed = 12
duration = "20s"
scale = 250

[fabric]
nic = "200Gbit"
buffer = "8ms"
delay = "10us"
links = [
  { between = ["r0", "r1"], rate = "300Gbit" },
  { between = ["r1", "r2"], rate = "400Gbit" },
  { between = ["r2", "r3"], rate = "400Gbit" },
]
"""
# Source, target, flows, compute in ms, burst in MB, and jitter and start in ms.
JOBS = [
    ("r0", "r3", 1, 246, 903, 4, 353),
    ("r0", "r1", 1, 129, 761, 3, 83),
    ("r0", "r1", 2, 93, 354, 3, 348),
    ("r0", "r1", 1, 86, 446, 2, 46),
    ("r1", "r2", 4, 112, 501, 2, 276),
    ("r1", "r2", 1, 142, 537, 1, 205),
    ("r2", "r3", 4, 299, 1268, 1, 328),
    ("r0", "r1", 3, 237, 1359, 4, 344),
    ("r2", "r3", 2, 69, 222, 4, 16),
    ("r1", "r3", 4, 231, 972, 1, 263),
]


def script():
    text = FABRIC
    for number, (source, target, flows, compute, burst, jitter, start) in enumerate(JOBS, 1):
        text += f'[[job]]\nname = "job{number}"\nworkers = {[source] * flows + [target] * flows}\npattern = "pairs"\n'
        text += f'compute = "{compute}ms"\nburst = "{burst}MB"\njitter = "{jitter}ms"\nstart = "{start}ms"\n'
    Path("chain.toml").write_text(text)
    sim = taketurns("sim", "chain.toml", "--out", "out", "--policy", "fair" if CONTROL else "taketurns")
    if sim.wait() != 0:
        cannot(sim.err)
    verdict = next(" ".join(line.split()) for line in sim.out.splitlines() if line.startswith("3. "))
    return "BROKEN" in verdict, verdict


play(script)
