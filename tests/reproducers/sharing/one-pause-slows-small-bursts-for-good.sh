#!/bin/bash
# In the simulator, a lone job with bursts of 14 jumbo packets starts on a detour, and one worker is then paused. It is
# left with a low peak rate, which such bursts are too small to measure again. The control has no pause.
. "$(dirname "$0")/../lib/harness.sh"
cat >job.toml <<EOF
seed = 305
duration = "20s"
[fabric]
nic = "1Gbit"
mtu = 9000
links = [{ between = ["left", "right"], rate = "100Mbit", delay = "5ms" }]
[[job]]
name = "lone"
workers = ["left", "right"]
pattern = "all-to-all"
compute = "100ms"
burst = "125KB"
jitter = "1ms"
[[event]]
at = "0s"
for = "2s"
do = "degrade"
link = ["left", "right"]
one_way = true
delay = "300ms"
EOF
[ "$CONTROL" ] || printf '[[event]]\nat = "2.092s"\nfor = "2s"\ndo = "pause"\nworkers = ["lone/1"]\n' >>job.toml
"$TAKETURNS" sim job.toml --untuned --out run >/dev/null
awk -F, 'NR > 1 && $5 > 10 && $7 == "ok" { sum += $6 - $5; ++count }
  END { if (!count) exit 3; printf "bursts take %.0f ms, and 15 on a sound path\n", 1e3 * sum / count; exit sum / count > 0.033 }' run/bursts.csv
