#!/usr/bin/env python3
"""L12: `report --svg FILE` renames a draft over FILE (write_file), whatever that is. A named pipe, a symbolic link or a
device is replaced by an ordinary file, and the command says "wrote" and exits 0, though the picture never reached the
pipe's reader or the link's target. As root, `--svg /dev/stdout` or `--svg /dev/null` thus breaks that name for the
whole host. This script uses a link of its own to standard output. The control names an ordinary file."""

import os
from pathlib import Path

from lib.lab import lone_job
from lib.rig import CONTROL, cannot, play, taketurns


def script():
    Path("scenario.toml").write_text(lone_job(3))
    if (sim := taketurns("sim", "scenario.toml", "--out", "run")).child.returncode != 0:
        cannot(sim.err)
    Path("published.svg").write_text("an older picture")
    if not CONTROL:
        Path("stdout").symlink_to("/proc/self/fd/1")
        Path("latest.svg").symlink_to("published.svg")
        os.mkfifo("pipe")
        os.open("pipe", os.O_RDWR)
    replaced = []
    for name in ["published.svg"] if CONTROL else ["stdout", "latest.svg", "pipe"]:
        kind = os.lstat(name).st_mode >> 12
        report = taketurns("report", "run", "--svg", name)
        if os.lstat(name).st_mode >> 12 != kind:
            replaced.append(f"{name} (exit {report.child.returncode})")
        elif name == "stdout" and not (report.out.startswith("<svg") and report.out.rstrip().endswith("</svg>")):
            return True, "standard output holds more or less than the picture"
    return bool(replaced), f"replaced by an ordinary file: {', '.join(replaced) or 'none'}"


play(script)
