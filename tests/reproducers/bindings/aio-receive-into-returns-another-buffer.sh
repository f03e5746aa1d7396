#!/bin/bash
# A task waits in aio.receive_into(), and a thread takes one message from the same receiver with receive().
# Each should get a message of its own, or an error. The task's message should be in its buffer, and the thread's should not.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen > key || exit 2
cat > job.py <<'J'
import asyncio, os, time, taketurns
from taketurns import aio
from check import *
key, rank, TRIES = taketurns.Key.from_file("key"), int(os.environ["RANK"]), 10
endpoint = taketurns.Endpoint(key, f"127.0.0.1:{7000 + rank}")
if rank == 1:
    sender = endpoint.open_sender("127.0.0.1:7000", "s")
    for attempt in range(TRIES): hear(attempt); sender.send(b"first "); time.sleep(0.05); sender.send(b"second")
    hear("over"); os._exit(0)
receiver = endpoint.open_receiver("s")
def other_reader():
    try: return bytes(receiver.receive(timeout=1).data)
    except taketurns.Error: return None
async def main():
    wrong, example = 0, ""
    for attempt in range(TRIES):
        buffer = bytearray(6)
        # The control uses the blocking call, which keeps other threads out.
        task = asyncio.create_task(asyncio.to_thread(receiver.receive_into, buffer) if CONTROL else aio.receive_into(receiver, buffer))
        await asyncio.sleep(0.05)
        thread = asyncio.create_task(asyncio.to_thread(other_reader))
        await asyncio.sleep(0.05); tell(attempt)
        message, other = await task, await thread
        if other is None: other = other_reader()
        if sorted([bytes(buffer[:message.size]), other]) != [b"first ", b"second"]:
            wrong += 1; example = f": the buffer held {bytes(buffer)}, and the thread had {other}"
    verdict(wrong, f"in {wrong} of {TRIES} tries one message was read twice and the other never{example}")
asyncio.run(main()); tell("over")
J
local_ranks
conclude
