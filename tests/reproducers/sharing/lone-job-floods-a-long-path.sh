#!/bin/bash
# One job sends 6 MB after each pause of 200 ms, alone on 200 Mbit/s with a round trip of 30 ms, up to 2 ms of jitter
# and 10 ms of buffer. Its estimate of the link's rate climbs far above the truth, so every burst opens by overflowing
# the buffer. From its third burst on it should send under 6% of its data again, and stay within 1.3 times the ideal
# time. CONTROL=1 states the rate.
exec "$(dirname "$0")/../lib/stretch" <<'PY'
def play():
    net = stretch(rate=200, buffer=10, delay=15, jitter=2)
    a = job(net, "a", burst=6 * MB, compute=200, stop=12, nic=200 if CONTROL else 0)
    again, slowdown = resent(a), median(a.bursts(2)) / (share_time(6 * MB, 200) + 32)
    return net, again > 0.06 or slowdown > 1.3, f"bursts took {slowdown:.2f} times the ideal, and {again:.1%} of their data was sent again"
best_of(play)
PY
