#!/usr/bin/env -S python3 -B
"""Under release 0.3, a receiver is killed between saving its cursor and committing it. Both ends are upgraded. A cursor
of 0.3 has no issuer, so the receiver drops all the commits in its state. The sender, which repeats from its checkpoint
and flushes only at those commits, then fails with `aborted` in every run. Release 0.3 resumes from the same files.
CONTROL=1 begins the stream on this release."""

import pathlib
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[1]))
from lib.steps import *

crash(T if CONTROL else release("0.3"), "saved 7")
error = resume()
verdict(error, f"after the upgrade, two runs failed: {error}" if error else "the stream resumed and finished")
