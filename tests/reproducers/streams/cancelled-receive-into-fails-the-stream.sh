#!/bin/bash
# A receiver limits the transport's own memory with max_message, and receives larger messages into its own buffer, which
# that limit does not cover. One wait times out and is repeated. The stream should still be usable, and lose nothing.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen > key || exit 2
cat > job.py <<'J'
import asyncio, os, time, taketurns
from taketurns import aio
from check import *
key, rank, SIZE = taketurns.Key.from_file("key"), int(os.environ["RANK"]), 4 << 20
endpoint = taketurns.Endpoint(key, f"127.0.0.1:{7000 + rank}")
calls = {"aio.receive_into": lambda receiver, buffer, limit: asyncio.run(asyncio.wait_for(aio.receive_into(receiver, buffer), limit)),
         "receive_into": lambda receiver, buffer, limit: receiver.receive_into(buffer, timeout=limit)}
for name, call in calls.items():
    if rank == 1:
        sender = endpoint.open_sender("127.0.0.1:7000", name)
        hear(name); sender.send(b"x" * SIZE)
        try: sender.flush(timeout=10)
        except taketurns.Error: pass
        continue
    receiver, buffer = endpoint.open_receiver(name, window=0, max_message=1 << 20), bytearray(SIZE)
    while receiver.status.state == "opening": time.sleep(0.01)
    if not CONTROL:
        try: call(receiver, buffer, 0.3)
        except TimeoutError: pass
    tell(name); time.sleep(0.3)  # The program does other work before it asks again.
    try:
        message = call(receiver, buffer, 5); receiver.commit(message.end, timeout=5)
        verdict(buffer != b"x" * SIZE, f"{name}: the message arrived")
    except taketurns.Error as error: verdict(True, f"{name}: after one timeout, {type(error).__name__}: {error}")
J
local_ranks
conclude
