#!/bin/bash
# A rank gives out its first handle, and dies before it is dialled. The other rank's connect waits out the silence,
# and then blames a firewall. In the control nobody dies.
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
export TAKETURNS_SILENCE=15s
cat > job.py <<'J'
import os, time
from check import *
from proxy import Communicator, NetError
communicator = Communicator()
if os.environ["RANK"] == "1":
    communicator.listen("handle")
    if CONTROL: hear("over")
    os._exit(0)
hear("handle"); time.sleep(0.2)
start, outcome = time.monotonic(), "a connection"
try: communicator.connect("handle")
except NetError as error: outcome = error
verdict((took := time.monotonic() - start) > 5, f"connect ended after {took:.1f} s with: {outcome}")
tell("over"); os._exit(0)
J
host_ranks
conclude
