#!/bin/bash
# Closing a file in the status folder takes 3 s, as on an overloaded file server. In each step the job runs a short
# command, and starts and joins a forked worker, as a data loader does in each epoch. Neither touches that folder, so
# neither may wait for it.
# With CONTROL=1, the folder is fast.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import multiprocessing
import subprocess
import taketurns as tt
from procs import *
from slow_folder import SlowFolder


def run_worker():
    worker = multiprocessing.get_context("fork").Process(target=int)
    worker.start()
    worker.join()


def rank(number):
    members = ["127.0.0.1:7000", "127.0.0.1:7001"]
    group = tt.Group(tt.GroupEndpoint(tt.Key.of_user(), members[number]), number, members)
    times = {"command": [], "worker": []}
    for _ in range(5):
        for name, action in ("command", lambda: subprocess.run(["true"])), ("worker", run_worker):
            time.sleep(0.3)
            began = time.monotonic()
            action()
            times[name].append(round(time.monotonic() - began, 2))
        group.barrier()
    os.dup2(os.open(os.devnull, os.O_WRONLY), 2)  # The folder goes before this process does.
    say("times", times)


dispatch(globals())
folder = SlowFolder("/run/status")
folder.delay = 0 if CONTROL else 3
ranks = [Child(rank, number, env={"TAKETURNS_STATUS_DIR": "/run/status"}) for number in range(2)]
(times,) = ranks[0].expect("times", 70)
ranks[1].hear(10)
verdict(any(max(each) > 2.5 for each in times.values()), f"seconds in each step: {times}")
PY
