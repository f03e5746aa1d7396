#!/bin/bash
# A job that never pauses and one that does lose 40% of their packets for 3 s, and take that for a policer. The limit of
# their rests must end with the loss. Three links play this. The control loses nothing.
exec "$(dirname "$0")/../lib/bench" <<'PY'
nets = [dumbbell("ab", 100).build() for _ in range(3)]
jobs = [net.job(name, name + "2", burst=MB, compute=ms, stop=12) for net in nets for name, ms in [("a", 0), ("b", 100)]]
for moment, rule in (1, "" if CONTROL else "numgen random mod 100 lt 40"), (4, ""):
    for net in nets:
        net.at(moment)
        net.drop("right", rule)
judge("from 2 s after the loss", sum((job.bursts(6) for job in jobs), []), share_time(MB, 100, 2))
PY
