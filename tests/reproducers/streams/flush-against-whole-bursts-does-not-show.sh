#!/bin/bash
# A sender flushes each message, and its receiver commits only whole bursts of four, so each blocks on the other. Both
# calls have long deadlines of their own. The stream must show as stalled, with that cause, beyond its timeout. The
# control commits every message.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key || exit 2
cat >job.py <<'J'
import os, taketurns as tt
from check import *
rank = int(os.environ["RANK"])
endpoint = tt.Endpoint(tt.Key.from_file("key"), f"127.0.0.1:{7000 + rank}")
if rank == 1:
    stream = endpoint.open_receiver("s", timeout=2)
    while True:
        message = stream.receive(timeout=40)
        tell("received")
        if CONTROL or message.end.messages % 4 == 0: stream.commit(message.end)
stream = endpoint.open_sender("127.0.0.1:7001", "s", timeout=2)
stream.send(b"step")
hear("received", 10)
try:
    stream.flush(timeout=40)
    verdict(False, "the flush succeeded")
except KeyboardInterrupt:
    state, cause = stream.status.state, stream.status.stall_cause
    verdict(state != "stalled" or "waits for a commit" not in cause, f"after 8 s the flush still waits, and the stream is {state}")
except tt.Error as error: verdict(True, f"the flush failed with {type(error).__name__}: {error}")
J
RANK=1 "$PY" job.py 2>/dev/null &
RANK=0 timeout --signal=INT 8 "$PY" job.py
conclude
