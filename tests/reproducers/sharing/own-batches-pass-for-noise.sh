#!/bin/bash
# In the simulator, two jobs share 400 Mbit/s, on hosts whose timers are 50 us late. The faster one sends larger batches
# and measures more noise, so it aims at a longer queue and stays the faster one. The control has exact timers.
. "$(dirname "$0")/../lib/harness.sh"
lateness=50us
[ -z "$CONTROL" ] || lateness=0s
cat >jobs.toml <<EOF
duration = "8s"
[fabric]
nic = "400Mbit"
buffer = "30ms"
timer_lateness = "$lateness"
links = [{ between = ["left", "right"], rate = "400Mbit", delay = "500us" }]
[[job]]
name = "short"
workers = ["left", "right"]
pattern = "ring"
compute = "0ms"
burst = "2.5MB"
jitter = "1ms"
[[job]]
name = "long"
workers = ["left", "right"]
pattern = "ring"
compute = "10ms"
burst = "7.5MB"
jitter = "1ms"
EOF
late=0
for seed in 1 2 3; do
  over=$("$TAKETURNS" sim jobs.toml --untuned --seed "$seed" --out "run$seed" | grep -oP 'share \(\K[0-9]+(?= over)') || exit 3
  late=$((late + over))
done
echo "$late bursts are over the bound"
((late <= 3))  # One in each run, such as a first burst.
