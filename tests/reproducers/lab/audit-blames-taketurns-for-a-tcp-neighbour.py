#!/usr/bin/env -S python3 -B
"""L4, L8. A job on kernel TCP runs beside one on Taketurns, and their link is cut. TCP never reports a stall, so the
audit calls promise 2 broken and `run` exits 1, although every Taketurns stream showed its stall. Promise 3 leaves such
a job out. CONTROL=1 puts the neighbour on `fair`."""

from lib.commands import *

text = """duration = "5s"
[fabric]
nic = "100Mbit"
links = [{ between = ["left", "right"], rate = "100Mbit" }]
[[job]]
name = "gpt"
workers = ["left", "right"]
pattern = "pairs"
compute = "200ms"
burst = "750KB"
[[event]]
at = "1s"
do = "cut"
link = ["left", "right"]
for = "2s"
[[job]]
name = "neighbour"
workers = ["left", "right"]
pattern = "pairs"
compute = "200ms"
burst = "750KB"
"""
write("jobs.toml", text + f'policy = "{"fair" if CONTROL else "tcp-reno"}"\n')
done = taketurns("run", "jobs.toml", "--out", "out", "--fabric", "kernel")
blamed = sorted({line.split(": ")[1].split()[0] for line in done.out.splitlines() if "still showed" in line})
line = next(line for line in done.out.splitlines() if line.startswith("2."))
verdict("BROKEN" in line, f"run exited {done.code}, and promise 2 is {line.split()[3]}, blaming {blamed}")
