#!/bin/bash
# Promise 4, in the simulator. Four equal rings of 24 share links with a short buffer, which have room for their turns.
# They must be at least 5% faster than under `fair`.
T=$(realpath "${TAKETURNS:-build/taketurns}"); S=$(dirname "$(realpath "$0")")/scenarios/$(basename "$0" .sh).toml
W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
for policy in taketurns fair; do "$T" sim "$S" --untuned --policy $policy --threads 2 --out $policy >$policy.log & done
wait
slowdown() { grep -oP '^Whole-run slowdown \K[0-9.]+' "$1.log"; }
ours=$(slowdown taketurns) && fair=$(slowdown fair) || exit 2
echo "the slowdown is $ours, against $fair under fair"
awk "BEGIN { exit !($ours < 0.95 * $fair) }"
