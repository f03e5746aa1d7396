#!/bin/bash
# N5b. The network begins to drop packets with the DSCP of acks. One sender has streams to 150 endpoints on a LAN, with a timeout of 2 s. With CONTROL=1 nothing is dropped.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
from wire import *
N, TIMEOUT = int(os.environ.get("N", 150)), float(os.environ.get("TIMEOUT", 2))
wired_hosts(2, lambda one, two, packet: not (LOSS[9] and packet[1] >> 2 == 48))
DELAY[1] = float(os.environ.get("TRIP", 0.002)) / 2
def receivers():
    enter(1)
    endpoints = [tt.Endpoint(KEY, f"10.0.1.2:{7000 + n}") for n in range(N)]
    held = [each.open_receiver("s" + str(n), timeout=TIMEOUT * 10) for n, each in enumerate(endpoints)]
    put("listening")
    time.sleep(80)
Process(receivers), get("listening")
enter(0)
endpoint = tt.Endpoint(KEY, "10.0.0.2:7000")
senders = [endpoint.open_sender(f"10.0.1.2:{7000 + n}", f"s{n}", timeout=TIMEOUT) for n in range(N)]
time.sleep(3)
states = lambda: [each.status.state for each in senders]
set(states()) == {"flowing"} or cannot("the streams did not open")
LOSS[9], began, last = not CONTROL, now(), now()
while now() < began + 10:
    time.sleep(0.1)
    last = now() if "stalled" in states() else last
verdict("failed" in states(), f"{states().count('failed')} of {N} streams failed, and the last stall ended after {last - began:.1f} s")
PY
