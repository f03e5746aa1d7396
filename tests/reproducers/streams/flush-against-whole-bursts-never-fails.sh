#!/bin/bash
# A sender flushes each message, and its receiver commits only whole bursts of four. Each blocks on the other for ever.
# Neither call has a deadline. The stream shows as stalled, but the flush does not fail at the stream's timeout of 2 s.
# The control commits every message.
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
        message = stream.receive()
        tell("received")
        if CONTROL or message.end.messages % 4 == 0: stream.commit(message.end)
stream = endpoint.open_sender("127.0.0.1:7001", "s", timeout=2)
stream.send(b"step")
hear("received", 10)
try:
    stream.flush()
    verdict(False, "the flush succeeded")
except KeyboardInterrupt:
    state = stream.status.state
    verdict(True, f"after 8 s the flush still waits, and the stream is {state}")
except tt.Error as error: verdict(False, f"the flush failed with {type(error).__name__}: {error}")
J
RANK=1 "$PY" job.py 2>/dev/null &
RANK=0 timeout --signal=INT 8 "$PY" job.py
conclude
