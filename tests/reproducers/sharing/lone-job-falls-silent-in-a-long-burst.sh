#!/bin/bash
# A lone job sends four short bursts and then a long one. In that one it waits, to find out whether it shares its link,
# and sends nothing for up to three tenths of the burst. It does so by chance, so the simulator plays eight seeds.
# In the control the long burst comes first.
. "$(dirname "$0")/../lib/harness.sh"
bursts='"1MB", "1MB", "1MB", "1MB", "60MB"'
[ -z "$CONTROL" ] || bursts='"60MB", "1MB", "1MB", "1MB", "1MB"'
cat >lone.toml <<EOF
duration = "64s"
[fabric]
nic = "1Gbit"
buffer = "30ms"
links = [{ between = ["left", "right"], rate = "10Mbit" }]
[[job]]
name = "lone"
workers = ["left", "right"]
pattern = "pairs"
compute = ["1s", "1s", "1s", "1s", "1s"]
burst = [$bursts]
jitter = "2ms"
EOF
for seed in {1..8}; do "$TAKETURNS" sim lone.toml --untuned --seed "$seed" --out "run$seed" >/dev/null; done
awk -F, 'FNR > 1 && $7 == "ok" && $6 - $5 > 10 { took = $6 - $5; if (took > most) most = took; if (!least || took < least) least = took }
  END { if (!least) exit 3; printf "the long burst took from %.1f to %.1f s\n", least, most; exit most > least + 2 }' run*/bursts.csv
