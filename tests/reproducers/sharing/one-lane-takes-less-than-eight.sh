#!/bin/bash
# N10. Two like jobs always send across one link, whose rate is near what one thread can send. A job with one lane should
# end as many bursts beside a job with eight lanes as beside another with one. In the control, all have one lane.
# With fewer than twelve quiet cores, the lanes also take CPU time from the other job.
T=$(realpath "${TAKETURNS:-build/taketurns}"); W=$(mktemp -d); trap 'rm -rf "$W"' EXIT; cd "$W" || exit 2
job() {
  printf '[[job]]\nname = "%s"\nlanes = %s\nworkers = ["left", "right"]\npattern = "pairs"\ncompute = "2ms"\nburst = "220MB"\n' "$@"
}
bursts_beside() {
  printf 'duration = "8s"\n[fabric]\nnic = "40Gbit"\nlinks = [{ between = ["left", "right"], rate = "20Gbit" }]\n' > lanes.toml
  { job neighbour "$1"; job single 1; } >> lanes.toml
  rm -rf out
  "$T" run lanes.toml --fabric kernel --ephemeral --out out > log 2>&1
  grep -c '^single,.*,ok,' out/bursts.csv
}
lanes=8; [ "${CONTROL:-0}" = 1 ] && lanes=1
if ! like=$(bursts_beside 1) || ! unlike=$(bursts_beside $lanes); then cat log; exit 2; fi
echo "a job with one lane ended $unlike bursts beside a job with $lanes, and $like beside a job with one"
((5 * unlike >= 4 * like))
