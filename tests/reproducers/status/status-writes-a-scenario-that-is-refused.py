#!/usr/bin/env -S python3 -B
"""A job has a name of 23 Japanese characters. `status --scenario` cuts names at 40 characters, but a scenario allows 64
bytes, so `check` and `compare` refuse the file.
CONTROL=1 gives the job a long ASCII name."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.operator_rig import *

write("data", os.urandom(10 * MB))
env = {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": ("pretraining" if CONTROL else "学") * 23}
recv(env=env), send("--burst", "500kB", "--every", "500ms", env=env)
time.sleep(6)
if (written := taketurns("status", "status", "--scenario", "jobs.toml")).code != 0:
    cannot(f"status wrote no scenario: {written.err}")
checked = taketurns("check", "jobs.toml")
verdict(checked.code != 0, f"check exits {checked.code} on the scenario that status wrote. {checked.err}")
