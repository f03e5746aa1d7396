#!/bin/bash
# S8b, S10. Idle streams with a timeout of 2 s, on a path with a round trip of 300 ms that loses a tenth of its packets (none with CONTROL=1).
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
from wire import *
N, TIMEOUT = 8, float(os.environ.get("TIMEOUT", 2))
wired_hosts(2)
DELAY[1] = float(os.environ.get("TRIP", 0.3)) / 2
def receivers():
    enter(1)
    endpoints = [tt.Endpoint(KEY, f"10.0.1.2:{7000 + n}") for n in range(N)]
    held = [each.open_receiver(f"s{n}") for n, each in enumerate(endpoints)]
    put("listening")
    time.sleep(80)
Process(receivers), get("listening")
enter(0)
endpoint = tt.Endpoint(KEY, "10.0.0.2:7000")
senders = [endpoint.open_sender(f"10.0.1.2:{7000 + n}", f"s{n}", timeout=TIMEOUT) for n in range(N)]
time.sleep(3)
states = lambda: [each.status.state for each in senders]
set(states()) == {"flowing"} or cannot("the streams did not open")
LOSS[1], began, stalls = 0 if CONTROL else float(os.environ.get("LOSS", 0.1)), now(), 0
while now() < began + 25:
    time.sleep(0.1)
    stalls += states().count("stalled")
verdict("failed" in states() or stalls > 10, f"{states().count('failed')} of {N} streams failed, and they were stalled for {stalls / 10} s in all")
PY
