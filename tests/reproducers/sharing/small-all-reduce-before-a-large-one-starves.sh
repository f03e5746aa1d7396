#!/bin/bash
# B3. A job of two ranks sums 0.3 MB and 2 MB in turn, with 200 ms of computing before each, as when two models are
# trained in turn. Another job keeps the link busy, and all settings are the defaults. The small sums must end within 1.5
# times their equal-share time. In the control, the job begins with a large sum.
[ -x "${TORCH_PYTHON:-}" ] || { echo "set TORCH_PYTHON to a Python with the wheel" && exit 2; }
exec "$(dirname "$0")/../lib/bench" <<'PY'
from sums import *

SMALL, LARGE = 300_000, 2 * MB
net = dumbbell("ab", RATE, BUFFER).build()
net.job("b", "b2", burst=RATE * 12_000, compute=0, stop=45)
sums = Sums(net, "a", "taketurns", [LARGE, SMALL] if CONTROL else [SMALL, LARGE], compute=200, stop=40)
judge("the small sums", sums.times(SMALL), share_time(SMALL, RATE, 2), BUFFER)
PY
