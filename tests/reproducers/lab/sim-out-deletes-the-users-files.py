#!/usr/bin/env -S python3 -B
"""`--out` names a folder that holds no run, but does hold the user's own logs/worker-*.csv. They are deleted or
overwritten without a word. Refusing the folder would be right too. CONTROL=1 gives the files other names."""

from lib.two_jobs import *

os.makedirs("project/logs")
stem = "trainer" if CONTROL else "worker"
names = [f"project/logs/{stem}-{suffix}.csv" for suffix in ("0", "17", "loss-curves")]
for name in names:
    write(name, "step,loss\n1,0.5\n")
process = taketurns("sim", scenario(2), "--out", "project")
lost = [name for name in names if not os.path.exists(name) or read(name) != b"step,loss\n1,0.5\n"]
verdict(lost, f"sim exited {process.code}; files of the user's that are gone or overwritten: {len(lost)} of 3")
