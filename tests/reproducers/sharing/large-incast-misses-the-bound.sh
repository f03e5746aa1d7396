#!/bin/bash
# B3, in the simulator. 1,000 workers send 1 MB each to one, at 200 Gbit/s through a 500 us buffer, with nobody else on
# the fabric. The last flows end late.
T=$(realpath "${TAKETURNS:-build/taketurns}"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
figure() { grep -oE "\"$1\": *[-0-9.e]+" out/figures.json | grep -oE '[-0-9.e]+$'; }
cat > incast.toml <<TOML
duration = "1.5s"
seed = 1
[fabric]
nic = "200Gbit"
links = [{ between = ["left", "right"], rate = "200Gbit" }]
buffer = "${1:-500us}"
mtu = 9000
[[job]]
name = "incast"
workers = ["right"$(printf ', "left"%.0s' $(seq 1000))]
pattern = "incast"
compute = "200ms"
burst = "1MB"
TOML
"$T" sim incast.toml --out out --threads 1 > log 2>&1; [ -e out/figures.json ] || { cat log; exit 2; }
printf '%s of %s bursts are over the bound; the worst took %.2f times its equal-share time\n' "$(figure over_equal_share_bound)" "$(figure bursts_judged)" "$(figure worst_over_equal_share)"
[ "$(figure over_equal_share_bound)" = 0 ]
