#!/bin/bash
# B4, in the simulator. Two equal jobs each send from 48 workers to one, across one link. Taking turns would let each run
# almost as if alone. In the control, each has one sender.
T=$(realpath "${TAKETURNS:-build/taketurns}"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
senders=48; [ "${CONTROL:-0}" = 1 ] && senders=1
job() {
  printf '[[job]]\nname = "%s"\njitter = "%s"\nstart = "%s"\npattern = "incast"\ncompute = "148.12ms"\n' "$@"
  printf 'burst = "%sB"\nworkers = ["s1"%s]\n' $((157187 * 48 / senders)) "$(printf ', "s0"%.0s' $(seq $senders))"
}
{
  printf 'seed = 193\nduration = "14s"\n[fabric]\nnic = "1Gbit"\nlinks = [{ between = ["s0", "s1"], rate = "1Gbit" }]\n'
  job j0 1.058ms 112.1ms
  job j1 0ms 163.5ms
} > crowd.toml
slowdown=$("$T" sim crowd.toml --out out --threads 1 | grep -oP '^Slowdown \K[0-9.]+') || exit 2
echo "the slowdown is $slowdown, and jobs that take turns stay below 1.1"
awk -v slowdown="$slowdown" 'BEGIN { exit slowdown >= 1.1 }'
