#!/usr/bin/env -S python3 -B
"""L9: a link is slowed for half a second, and the job's logs end with the burst that met it, 9 s before the run does.
The last check_hole of check_timeline allows the next iteration as long as that burst could have taken at the lowest
rate, though the link has long been repaired. So the audit finds no hole and exits 0. CONTROL=1 ends the logs one burst
later."""

from pathlib import Path

from lib.lab import lone_job, verdict
from lib.rig import CONTROL, cannot, play, taketurns

EVENT = '[[event]]\nat = "20s"\nfor = "0.5s"\ndo = "degrade"\nlink = ["left", "right"]\nrate = "100Kbit"\n'


def rows_of(log):
    return [line.split(",") for line in log.read_text().splitlines()]


def script():
    Path("scenario.toml").write_text(lone_job(30) + EVENT)
    if (sim := taketurns("sim", "scenario.toml", "--out", "run")).child.returncode != 0:
        cannot(sim.err)
    acknowledged = [row for row in rows_of(Path("run/logs/worker-0.csv")) if row[2] == "acknowledged"]
    last = [row for row in acknowledged if int(row[0]) > 20.5e9][1 if CONTROL else 0]
    for log in Path("run/logs").glob("*.csv"):
        header, *rows = rows_of(log)
        kept = [row for row in rows if int(row[0]) <= int(last[0]) or row[2] in ("finished", "closed")]
        for row in kept:
            if row[2] == "finished":
                row[6] = str(int(last[6]) + 1)
        log.write_text("".join(",".join(row) + "\n" for row in [header, *kept]))
    said = verdict(taketurns("audit", "run"), 3)
    return "nothing from" not in said, f"the job stopped at {int(last[0]) / 1e9:.1f} of 30 s: {said}"


play(script)
