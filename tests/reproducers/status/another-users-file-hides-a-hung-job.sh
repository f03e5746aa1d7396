#!/bin/bash
# A status folder is shared by all users, with the sticky bit. One rank of a job is stuck, and `status` says so.
# Another user, who cannot change the job's files, then adds copies that claim to have started later and ended well.
# `status` must still report the stuck rank. This needs root, to act as two users.
# With CONTROL=1, there are no such copies.
export NEEDS_ROOT=1
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import glob
import subprocess
import taketurns as tt
from cluster import *
from procs import *

MEMBERS = ["127.0.0.1:7000", "127.0.0.1:7001"]


def rank(number):
    key = tt.Key.of_user()
    os.setuid(1001)
    group = tt.Group(tt.GroupEndpoint(key, MEMBERS[number]), number, MEMBERS)
    group.barrier()
    group.barrier() if number == 0 else hear()


def status(*options):
    return subprocess.run([os.environ["TAKETURNS"], "status", "/run/status", *options], stdout=-1, text=True).stdout


dispatch(globals())
sh("mkdir -m 1777 /run/status")
ranks = [Child(rank, n, env={"TAKETURNS_STATUS_DIR": "/run/status", "TAKETURNS_JOB": "gpt"}) for n in range(2)]
until = time.monotonic() + 45
while '"stuck"' not in status("--json"):
    time.sleep(1) if time.monotonic() < until else fabric.cannot("the stuck rank was never reported")
if not CONTROL:
    os.seteuid(1002)
    for number, path in enumerate(glob.glob("/run/status/*.json")):
        now = int(time.time() * 1e6)
        copy = {**json.load(open(path)), "started": now + 3600_000_000, "written": now, "has_ended": True}
        with open(f"/run/status/taketurns-other-{number}-00000000.json", "w") as file:
            json.dump(copy, file)
    os.seteuid(0)
time.sleep(6)
verdict('"stuck"' not in status("--json"), status().strip())
PY
