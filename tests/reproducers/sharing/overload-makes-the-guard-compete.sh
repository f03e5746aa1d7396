#!/bin/bash
# B3, in the simulator. A generated cluster asks its busiest link for twice its rate, and its flows take each other for TCP.
# Release 0.2 keeps the bound there. The control is a generated cluster with no overload.
T=$(realpath "${TAKETURNS:-build/taketurns}"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT
seed=2004; [ "${CONTROL:-0}" = 1 ] && seed=2000
export PYTHONPATH; PYTHONPATH=$(dirname "$(realpath "$0")")/../../../bench/scenarios
cd "$W" || exit 2
python3 -B -c "from generate import generate; print(generate($seed))" > cluster.toml || exit 2
late=$("$T" sim cluster.toml --out out --threads 1 | grep -oP 'equal share \(\K[0-9]+(?= over)') || exit 2
echo "$late bursts are over the bound"
[ "$late" = 0 ]
