#!/usr/bin/env -S python3 -B
"""A receiver loses its state folder, and resumes from the whole cursor that it saved. Its sender has kept its state,
which holds every acknowledged step. It repeats from its checkpoint, flushes only where the receiver had committed, and
fails with `aborted` in every run. Release 0.3 resumes. CONTROL=1 keeps the folder."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.steps import *

crash(T, "committed 7")
if not CONTROL:
    shutil.rmtree("receiver-state")
error = resume()
verdict(error, f"two runs failed: {error}" if error else "the stream resumed and finished")
