#!/bin/bash
# N5b. A network with a round trip of 80 ms drops packets that have the DSCP of acks, from the start. All settings are the defaults.
# With CONTROL=1 the round trip is 5 ms.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
from wire import *
wired_hosts(2, lambda one, two, packet: packet[1] >> 2 != 48)
DELAY[1] = (0.005 if CONTROL else float(os.environ.get("TRIP", 0.08))) / 2
Process(receive_for_ever), get("listening7000")
enter(0)
sender = tt.Endpoint(KEY, "10.0.0.2:7000").open_sender("10.0.1.2:7000", "s")
outcome = attempt(lambda: (sender.send(b"x" * 100), sender.flush()))
verdict(outcome["took"] > 5, f"the first flush ended after {outcome['took']:.1f} s: {outcome['code']} {outcome['text']}")
PY
