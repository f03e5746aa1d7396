#!/bin/bash
# H3. A lone job has a round trip of 10 ms, and loses 25% of its packets at random. Its share is what the link delivers,
# plus ten round trips for the repair of the last packets. In the control it loses 5%.
exec "$(dirname "$0")/../lib/bench" <<'PY'
net = dumbbell("a", 200, nic=200, delay=5).build()
loss = 5 if CONTROL else 25
net.lose("right", "a2", loss)
job = net.job("a", "a2", burst=8 * MB, compute=100, nic=200, stop=10)
judge("the lone job", job.bursts(), share_time(8 * MB, 200 * (1 - loss / 100)) + 100)
PY
