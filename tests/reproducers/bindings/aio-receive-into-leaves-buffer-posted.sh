#!/bin/bash
# aio.receive_into() promises that the transport no longer touches the buffer once the call returns or raises.
# A timer's handler raises while the program receives, as a SIGALRM watchdog or Ctrl-C under run_until_complete() does.
# After each such exception the program fills the buffer with 255s, lets the peer send, and looks at the buffer again.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
"$TAKETURNS" keygen > key || exit 2
cat > job.py <<'J'
import asyncio, os, random, signal, time, traceback, taketurns
from taketurns import aio
from check import *
key, rank = taketurns.Key.from_file("key"), int(os.environ["RANK"])
endpoint = taketurns.Endpoint(key, f"127.0.0.1:{7000 + rank}")
sender, receiver = endpoint.open_sender(f"127.0.0.1:{7001 - rank}", "s"), endpoint.open_receiver("s")
if rank == 1:
    try:
        while True: receiver.receive(); sender.send(bytes(100))
    except taketurns.Error: os._exit(0)
class Alarm(Exception): pass
armed = False
def ring(number, frame):
    global armed
    # Only an alarm that finds the program in the product's own function counts, so that asyncio itself is never hit.
    if armed and frame.f_code.co_name == "receive_into": armed = False; raise Alarm
signal.signal(signal.SIGALRM, ring)
async def main():
    global armed
    raised = written = 0
    end = time.monotonic() + (3 if CONTROL else 30)
    while raised < 50 and time.monotonic() < end:
        buffer = bytearray(100)
        try:
            async with asyncio.timeout(0.001):
                armed = not CONTROL; signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, 60e-6))
                await aio.receive_into(receiver, buffer)
        except TimeoutError: armed = False; continue
        except Alarm: raised += 1
        buffer[:] = b"\xff" * 100
        sender.send(b"go"); await aio.receive(receiver)
        written += buffer != b"\xff" * 100
    verdict(written, f"the transport wrote to the buffer after {written} of {raised} calls that had raised")
asyncio.run(main()); endpoint.close()
J
local_ranks
conclude
