#!/bin/bash
# A link of 200 Mbit/s shapes each five-tuple to 25, as clouds cap single flows. A flow that gives up ports for the sake of
# fair queues must still keep enough to fill this link. Its bursts should take under 1.2 times their time at the link's
# rate. CONTROL=1 removes the cap.
exec "$(dirname "$0")/../lib/stretch" <<'PY'
def play():
    net = stretch(rate=200, buffer=30, delay=1, cap=0 if CONTROL else setting("CAP", 25), cap_buffer=setting("CAP_BUFFER", 20), cap_bucket=30_000)
    ratio = mean(job(net, "a", burst=5 * MB, compute=100, stop=9).bursts(1)) / (share_time(5 * MB, 200) + 2)
    return net, ratio > 1.2, f"bursts took {ratio:.2f} times their time at the link's rate"
best_of(play)
PY
