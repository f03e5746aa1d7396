#!/usr/bin/env -S python3 -B
"""The user plays their own scenario.toml with `--out .`, and then another scenario into the same folder. The first
file, which no run wrote, is overwritten. Refusing either command would be right. CONTROL=1 gives the user's file
another name."""

from lib.two_jobs import *

own = scenario(2, name="cluster.toml" if CONTROL else "scenario.toml")
text = read(own)
codes = [taketurns("sim", file, "--out", ".").code for file in (own, scenario(3, "1MB", name="other.toml"))]
verdict(read(own) != text, f"sim exited {codes}; the user's {own} is untouched: {read(own) == text}")
