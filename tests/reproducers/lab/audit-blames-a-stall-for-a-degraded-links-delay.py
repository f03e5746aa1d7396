#!/usr/bin/env -S python3 -B
"""L8, L9. A `degrade` adds 800 ms of delay to a link, and a worker is then killed. Its last packets arrive so much
later, but the audit allows only for the route's own delay, and calls promise 2 broken. CONTROL=1 gives the link that
delay itself."""

from lib.commands import *

text = """duration = "10s"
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
at = "6s"
do = "kill"
workers = ["gpt/0"]
for = "3s"
"""
if CONTROL:
    text = text.replace('"100Mbit" }', '"100Mbit", delay = "800ms" }')
else:
    text += '[[event]]\nat = "0s"\ndo = "degrade"\nlink = ["left", "right"]\ndelay = "800ms"\n'
write("jobs.toml", text)
done = taketurns("run", "jobs.toml", "--out", "out")
line = next(line for line in done.out.splitlines() if line.startswith("2."))
verdict("BROKEN" in line, f"run exited {done.code}: {' '.join(line.split())}")
