#!/bin/bash
# B3. A job of two ranks sums 0.3 MB and 2 MB in turn, with 200 ms of computing before each, as when two models are
# trained in turn. Another job keeps the link busy, and all settings are the defaults. The small sums must end within 1.5
# times their equal-share time. The same jobs run under `fair` on a second link meanwhile, and there is no verdict if they
# are late too. In the control, the job begins with a large sum.
[ -x "${TORCH_PYTHON:-}" ] || { echo "set TORCH_PYTHON to a Python with the wheel" && exit 2; }
exec "$(dirname "$0")/../lib/bench" <<'PY'
from sums import *

SMALL, LARGE = 300_000, 2 * MB


def start(policy):
    net = dumbbell("ab", RATE, BUFFER).build()
    net.job("b", "b2", burst=RATE * 12_000, compute=0, stop=45, policy=policy)
    return Sums(net, "a", policy, [LARGE, SMALL] if CONTROL else [SMALL, LARGE], compute=200, stop=40)


judge_beside_fair("the small sums", start, SMALL, allowed=0.5)
PY
