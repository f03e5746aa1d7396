#!/bin/bash
# In the simulator, a job of short bursts shares 100 Mbit/s with a ring. It takes the ring's single packets for noise,
# aims at a longer queue for that, and makes the ring late. The control has a short round trip.
. "$(dirname "$0")/../lib/harness.sh"
delay=500us
[ -z "$CONTROL" ] || delay=10us
cat >jobs.toml <<EOF
duration = "15s"
[fabric]
nic = "100Mbit"
buffer = "30ms"
links = [{ between = ["left", "right"], rate = "100Mbit", delay = "$delay" }]
[[job]]
name = "short"
workers = ["left", "right"]
pattern = "ring"
compute = "0ms"
burst = "625KB"
jitter = "1ms"
[[job]]
name = "ring"
workers = ["left", "right", "left", "right"]
pattern = "ring"
compute = "100ms"
burst = "1875KB"
jitter = "1ms"
EOF
late=0
for seed in 1 2 3; do
  over=$("$TAKETURNS" sim jobs.toml --untuned --seed "$seed" --out "run$seed" | grep -oP 'share \(\K[0-9]+(?= over)') || exit 3
  late=$((late + over))
done
echo "$late bursts are over the bound"
((late == 0))
