#!/usr/bin/env -S python3 -B
"""A receiver is killed between saving its cursor and committing it, and loses its state folder. Its sender has kept its
state, which holds every acknowledged step. It repeats from its checkpoint, flushes only at those steps, and fails with
`aborted` in every run. CONTROL=1 keeps the folder."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.steps import *

crash(T, "saved 7")
if not CONTROL:
    shutil.rmtree("receiver-state")
error = resume()
verdict(error, f"two runs failed: {error}" if error else "the stream resumed and finished")
