#!/bin/bash
# Under the two-class plugin, every iteration of a job sends 28 slices of 1 MiB, computes for 30 ms, and sends 960 more.
# Once, in the tenth of 40 iterations, the first burst's last slice is seen done 30 ms late, so the second burst follows
# it at once. All bursts have the predicted size and slices, so at most a 24th of each should go in the low class.
# The control has no late slice.
. "$(dirname "$0")/../lib/two_classes.sh"
cat > job.py <<'J'
from bursts import burst, judge
from check import CONTROL
parts, COMPUTING = [], 0.03
for iteration in range(1, 41):
    delay = COMPUTING if iteration == 10 and not CONTROL else 0
    parts.append(burst(0.3, 28, last_is_late_by=delay))
    parts.append(burst(COMPUTING - delay, 960))
judge(parts)
J
local_ranks
conclude
