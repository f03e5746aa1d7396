#!/bin/bash
# Under the two-class plugin, a job sends two bursts in each iteration, of 960 and of 28 slices of 1 MiB. In every tenth
# iteration it also reduces one number between them, as for logging its loss, which makes 14 tiny slices on a ring of
# 8 ranks. Both bursts always have the same size and slices, so at most a 24th of each should go in the low class.
# The control reduces the number in every iteration.
. "$(dirname "$0")/../lib/two_classes.sh"
cat > job.py <<'J'
from bursts import burst, judge
from check import CONTROL
parts = []
for iteration in range(1, 41):
    parts.append(burst(0.3, 960))
    if CONTROL or iteration % 10 == 0: burst(0.01, 14, size=16)
    parts.append(burst(0.03, 28))
judge(parts)
J
local_ranks
conclude
