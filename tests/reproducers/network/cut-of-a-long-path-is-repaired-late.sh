#!/bin/bash
# S9. Data moves within 250 ms and a round trip after a repair. The round trip is 300 ms, or 20 ms with CONTROL=1.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
from wire import *
wired_hosts(2)
trip = 0.02 if CONTROL else float(os.environ.get("TRIP", 0.3))
DELAY[1] = trip / 2
Process(receive_for_ever), get("listening7000")
enter(0)
sender = tt.Endpoint(KEY, "10.0.0.2:7000").open_sender("10.0.1.2:7000", "s")
times = []
for step in range(10):
    for _ in range(3):
        sender.send(b"x"), sender.flush()
    times.append(round(repair_time(sender, 0.4 + step / 10), 2))
verdict(sum(t > 0.25 + trip for t in times) > 1, f"with a round trip of {trip} s, data moved after {times} s")
PY
