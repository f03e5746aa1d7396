#!/bin/bash
# S9. An opening stream greets every 0.3 s, so this allows 0.5 s. The cut begins just after the Challenge has passed. With CONTROL=1 it begins before the first Hello.
. "$(dirname "$0")/../lib/ranks.sh"
python_job <<'PY'
from wire import *
def hook(one, two, packet):
    if one == 1 and DELAY[9]:
        DELAY[9], LOSS[9] = 0, 1
        return True
    return not LOSS[9]
wired_hosts(2, hook)
Process(lambda: receive_for_ever()), get("listening7000")
enter(0)
import wire
DELAY[9], LOSS[9] = not CONTROL, bool(CONTROL)
sender = tt.Endpoint(KEY, "10.0.0.2:7000").open_sender("10.0.1.2:7000", "s")
sender.send(b"x")
time.sleep(float(os.environ.get("CUT", 1.5)))
LOSS[9], mended = 0, now()
time.sleep(4), sender.flush()
took = wire._arrivals[0] - mended
verdict(took > 0.5, f"data moved {took:.2f} s after the repair")
PY
