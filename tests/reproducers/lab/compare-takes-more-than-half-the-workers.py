#!/usr/bin/env -S python3 -B
"""By default the widest jobs adopt Taketurns first, "up to half the workers". With jobs of 4, 4 and 2 workers, the
run for "some" has 8 of 10. CONTROL=1 has jobs of 4, 2 and 2."""

from lib.two_jobs import *

widths = [4, 2, 2] if CONTROL else [4, 4, 2]
write(
    "jobs.toml",
    'duration = "5s"\n[fabric]\nnic = "100Mbit"\nlinks = [{ between = ["a", "b"], rate = "100Mbit" }]\n'
    + "".join(
        f'[[job]]\nname = "job{index}"\nworkers = {["a", "b"] * (width // 2)}\n'
        'pattern = "ring"\ncompute = "200ms"\nburst = "200KB"\n'
        for index, width in enumerate(widths)
    ),
)
if taketurns("compare", "jobs.toml", "--out", "out").code != 0:
    cannot("compare failed")
rows = [line.split(",") for line in read("out/some/bounds.csv").decode().splitlines()[1:]]
adopters = sum(widths[int(name[3:])] for name in {row[0] for row in rows if row[2] == "judged"})
verdict(2 * adopters > sum(widths), f"workers that adopt it first: {adopters} of {sum(widths)}")
