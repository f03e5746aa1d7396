#!/usr/bin/env -S python3 -B
"""`report` gets a run, and two fair runs of its scenario, of which one had --paths 1. It takes whichever is named
first as the baseline, so the saving depends on the order of the folders. CONTROL=1 gives both fair runs the same
options."""

from lib.two_jobs import *

file = scenario(fabric='leaf_spine = { racks = 2, spines = 2, uplink = "100Mbit" }\nrouting = "ecmp"')
sim(file, "turns")
sim(file, "fair", "--policy", "fair")
sim(file, "one-path", "--policy", "fair", *([] if CONTROL else ["--paths", "1"]))
changes = []
for order in (("fair", "one-path"), ("one-path", "fair")):
    found = re.search(r"^whole-run slowdown against fair +(\S+)", taketurns("report", "turns", *order).out, re.M)
    changes.append(found[1] if found else cannot("the report has no comparison"))
verdict(changes[0] != changes[1], f"the same run's change against fair, in the two orders: {changes}")
