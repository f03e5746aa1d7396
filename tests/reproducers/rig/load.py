"""Runs many nodes under faults, and writes their record into a folder. See README.md."""

import json
import os
import shutil
import time

from loads import bursts, files, jobs, streams
from loads.cluster import dice, folder, later, new_key, nodes, plan, record
from loads.faults import back_up, fault
from loads.options import args

PARTS = (streams, jobs, files)


def run(until, next_fault):
    while (now := time.monotonic()) < until:
        for entry in [entry for entry in later if entry[0] <= now]:
            later.remove(entry)
            entry[1]()
        for each in nodes.values():
            if not each.busy:
                each.tend()
        done = set(os.listdir(folder / "done"))
        for part in PARTS:
            part.advance(done)
        if now >= next_fault and args.faults:
            next_fault = now + args.shortest + dice.expovariate(1 / args.every)
            fault(dice.choice(args.faults.split()))
            if "disk" in args.faults:
                back_up(dice.choice(list(nodes.values())))
        time.sleep(0.02)
        if time.monotonic() - now > 0.5:  # No job can begin its next round meanwhile.
            record("late", node="load", since=now)


for part in PARTS:
    part.add()
bursts.add()
(folder / "plan.json").write_text(json.dumps(plan, indent=1))
new_key()
run(time.monotonic() + args.seconds, time.monotonic() + args.first)
files.reruns_due.clear()
while jobs.duplicated:
    run(time.monotonic() + 0.1, float("inf"))
later[:] = [(0, action) for _, action in later]
run(time.monotonic() + 0.1, float("inf"))
record("calm")
bursts.align()
run(time.monotonic() + max(args.stream_timeout, args.silence) + args.calm, float("inf"))
record("end")
for each in nodes.values():
    if each.process:
        each.process.kill()
        each.process.wait()
for part in ("done", "backups", "files", "modes", "disks"):
    shutil.rmtree(folder / part)
