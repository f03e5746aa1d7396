#!/bin/bash
# One thread receives large messages into buffers of its own, and another closes the endpoint, which should end the call.
# Once receive_into() has raised, its buffer is freed, and the transport must not touch it. The control closes the receiver first.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
ulimit -c 0
"$TAKETURNS" keygen > key || exit 2
cat > job.py <<'J'
import contextlib, mmap, os, random, threading, time, taketurns
from check import *
key, SIZE, end = taketurns.Key.from_file("key"), 3 << 20, time.monotonic() + (10 if CONTROL else 30)
def receive(receiver, flowing):
    with contextlib.suppress(taketurns.Error):
        while True: receiver.start_commit(receiver.receive_into(mmap.mmap(-1, SIZE)).end); flowing.set()
if os.environ["RANK"] == "1":
    endpoint, data, number = taketurns.Endpoint(key, lanes=1), bytes(SIZE), 0
    while number := number + 1:
        with endpoint.open_sender(hear(number).decode(), "s", queue_limit=8 << 20, timeout=0.5) as sender, contextlib.suppress(taketurns.Error):
            while True: sender.send(data)
number = 0
while time.monotonic() < end:
    endpoint, flowing, number = taketurns.Endpoint(key, "127.0.0.1:0", lanes=3), threading.Event(), number + 1
    receiver = endpoint.open_receiver("s", window=0)
    (thread := threading.Thread(target=receive, args=(receiver, flowing))).start(); tell(number, endpoint.address)
    if not flowing.wait(5): os._exit(2)
    time.sleep(random.uniform(0, 0.01)); tell("closes", number)
    if CONTROL: receiver.close()
    endpoint.close(); thread.join()
J
RANK=1 "$PY" job.py & { RANK=0 "$PY" job.py; } 2> errors; status=$?
if [ $status = 0 ]; then echo "good $(cat note-closes) closes did no harm" > verdicts
elif [ $status -gt 128 ]; then echo "bad the process died of SIG$(kill -l $status) at close number $(cat note-closes)" > verdicts; fi
conclude
