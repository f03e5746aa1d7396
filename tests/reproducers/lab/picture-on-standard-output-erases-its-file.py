#!/usr/bin/env -S python3 -B
"""L12: `report --svg` names standard output, which is appended to a file. write_output() opens that name anew, and so
truncates the file: what it held is lost, and the command exits 0. This script uses a link of its own to standard
output. CONTROL=1 puts a pipe between the command and the file."""

import subprocess
from pathlib import Path

from lib.lab import lone_job
from lib.rig import CONTROL, PROGRAM, cannot, play, taketurns

BEFORE = "<h1>Earlier runs</h1>\n"


def script():
    Path("scenario.toml").write_text(lone_job(3))
    if (sim := taketurns("sim", "scenario.toml", "--out", "run")).child.returncode != 0:
        cannot(sim.err)
    Path("stdout").symlink_to("/proc/self/fd/1")
    Path("page.html").write_text(BEFORE)
    command = f'"$0" report run --svg stdout {"| cat" if CONTROL else ""} >> page.html'
    subprocess.run(["sh", "-c", command, PROGRAM], stderr=subprocess.DEVNULL, check=True)
    page = Path("page.html").read_text()
    return not page.startswith(BEFORE + "<svg"), f"the file begins with {page[:30]!r}"


play(script)
