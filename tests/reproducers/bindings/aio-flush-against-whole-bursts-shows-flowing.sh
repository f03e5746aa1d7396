#!/bin/bash
# A sender flushes each message, and its receiver commits only whole bursts of four. Both wait through asyncio, and so
# through a selector. Each waits for the other for ever, yet the stream still shows as `flowing` long past its timeout
# of 2 s. A stall or an error would be right. The control commits every message.
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen >key || exit 2
cat >job.py <<'J'
import asyncio, os, taketurns as tt
from taketurns import aio
from check import *
rank = int(os.environ["RANK"])
endpoint = tt.Endpoint(tt.Key.from_file("key"), f"127.0.0.1:{7000 + rank}")
if rank == 1:
    stream = endpoint.open_receiver("s", timeout=2)
    while True:
        message = asyncio.run(aio.receive(stream))
        tell("received")
        if CONTROL or message.end.messages % 4 == 0: stream.commit(message.end)
stream = endpoint.open_sender("127.0.0.1:7001", "s", timeout=2)
stream.send(b"step")
hear("received", 10)
try:
    asyncio.run(asyncio.wait_for(aio.flush(stream), 7))
    verdict(False, "the flush succeeded")
except asyncio.TimeoutError:
    state = stream.status.state
    verdict("flowing" in str(state), f"after 7 s the flush still waits, and the stream is {state}")
except tt.Error as error: verdict(False, f"the flush failed with {type(error).__name__}: {error}")
J
RANK=1 "$PY" job.py 2>/dev/null &
RANK=0 "$PY" job.py
conclude
