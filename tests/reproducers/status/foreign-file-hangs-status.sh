#!/bin/bash
# A healthy job shares its status folder with one file of 3 MB that anyone could have put there. The file is well formed,
# and lists 100,000 endpoints. `taketurns status` must still report the job, within 20 s.
# With CONTROL=1, the file lists one endpoint.
. "$(dirname "$0")/../lib/fabric.sh"
run_python <<'PY'
import subprocess
from cluster import *
from procs import *

dispatch(globals())
members, settings = ["127.0.0.1:7000", "127.0.0.1:7001"], {"TAKETURNS_STATUS_DIR": "status", "TAKETURNS_JOB": "healthy"}
ranks = [Rank(summing_rank, n, members, members[n], {}, 10, env=settings) for n in range(2)]
if errors := refusals(ranks):
    fabric.cannot(errors)
time.sleep(3)
endpoints = [{"sending": [1_000_000 - n, 1, 1, 1, 1, 1]} for n in range(1 if CONTROL else 100_000)]
with open("status/taketurns-other-1-00000000.json", "w") as file:
    json.dump({"taketurns_status": 1, "job": "other", "endpoints": endpoints}, file, separators=(",", ":"))
began = time.monotonic()
try:
    report = subprocess.run([os.environ["TAKETURNS"], "status", "status"], capture_output=True, timeout=20).stdout
except subprocess.TimeoutExpired:
    report = b""
verdict(b"healthy" not in report, f"after {time.monotonic() - began:.1f} s, status had said: {report[:30] or None}")
PY
