#!/bin/bash
# A rank is killed, and another job on its host opens an endpoint at once. Both take their ports from one range, so the
# newcomer listens where the dead rank did. The peer should fail within 2 s. In the control no other job starts.
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
export TAKETURNS_PORTS=20000-20003 LOCAL_WORLD_SIZE=1 TAKETURNS_SILENCE=10s
cat >job.py <<'J'
import os, sys, time
from proxy import *
from check import *
role, communicator = sys.argv[1], Communicator()
if role == "survivor":
    connection = communicator.accept(communicator.listen("handle"))
    request = connection.receive(connection.register(1000))
    tell("posted")
    try: finish(request)
    except NetError as error:
        late = time.monotonic() - float(hear("killed"))
        verdict(late > 3, f"the receive failed {late:.1f} s after the kill: {error}")
elif role == "victim":
    communicator.connect("handle")
    hear("posted"); hear("ready")
    tell("killed", time.monotonic())
    os.kill(os.getpid(), 9)
else:
    tell("ready"); hear("killed")
    time.sleep(0.3)
    if not CONTROL: communicator.listen("other")
    time.sleep(30)
J
on h2 "$PY" job.py newcomer &
(on h2 "$PY" job.py victim; true) 2>/dev/null &
on h1 "$PY" job.py survivor
conclude
