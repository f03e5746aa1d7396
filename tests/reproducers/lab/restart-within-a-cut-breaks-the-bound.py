#!/usr/bin/env -S python3 -B
"""A job is alone on its link, and its receiver restarts during a cut. After the repair, the barrier can reach the
sender over 300 ms later, long after the data has moved. The next burst starts late and takes its solo time, but the
audit calls promise 3 broken, at up to 16 times the equal share. CONTROL=1 leaves the kill out."""

from lib.commands import *

SCENARIO = """
duration = "12s"
fabric = { nic = "100Mbit", links = [{ between = ["l", "r"], rate = "50Mbit" }] }
job = [{ name = "j", workers = ["l", "r"], pattern = "pairs", compute = "200ms", burst = "100KB" }]
"""
KILL = '[[event]]\nat = "1674ms"\nfor = "3500ms"\ndo = "kill"\nworkers = ["j/1"]\n'
CUT = '[[event]]\nat = "4872ms"\nfor = "{}ms"\ndo = "cut"\nlink = ["l", "r"]\n'

lengths, broken = range(1000, 2401, 70), 0
for length in lengths:
    write("cut.toml", SCENARIO + ("" if CONTROL else KILL) + CUT.format(length))
    if (played := taketurns("sim", "cut.toml", "--out", "run")).code != 0:
        cannot(played.err)
    broken += "BROKEN" in taketurns("audit", "run").out
verdict(broken > 0, f"the audit called a promise broken after {broken} of {len(lengths)} cuts")
