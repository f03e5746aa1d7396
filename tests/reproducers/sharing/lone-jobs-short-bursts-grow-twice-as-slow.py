#!/usr/bin/env -S python3 -B
"""B3: a lone job on real processes sends bursts that are shorter than the round trip, and computes for less than one.
Its first bursts keep the bound. Each then lowers the flow's recent rate (PeakRate::on_burst), since all that the flow
can measure is one burst in each iteration. After 25 bursts they take twice as long, on an empty link, and all are over
the bound. CONTROL=1 makes the job compute for several round trips."""

import csv
import statistics
from pathlib import Path

from lib.lab import lone_job
from lib.rig import CONTROL, cannot, play, taketurns

BOUND = 1.5 * 6 + 20  # In milliseconds. 30 KB take 6 at 40 Mbit/s, and the buffer is 20.


def script():
    text = lone_job(8, burst="30KB", compute="150ms" if CONTROL else "20ms", fabric='delay = "5ms"')
    Path("scenario.toml").write_text(text.replace('buffer = "40ms"', 'buffer = "20ms"'))
    run = taketurns("run", "scenario.toml", "--out", "run", "--slow", "2")
    if run.child.returncode != 0:
        cannot(run.err)
    rows = csv.DictReader(Path("run/bursts.csv").read_text().splitlines())
    times = [1000 * (float(row["burst_end"]) - float(row["burst_start"])) for row in rows]
    first, last = statistics.median(times[2:9]), statistics.median(times[-15:])
    if first > BOUND:
        cannot(f"the machine was too busy: the first bursts took {first:.0f} ms")
    return last > BOUND, f"the first bursts took {first:.0f} ms, and the last {last:.0f}; the bound is {BOUND:.0f}"


play(script)
