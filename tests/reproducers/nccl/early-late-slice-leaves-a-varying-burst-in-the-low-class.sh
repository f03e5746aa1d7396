#!/bin/bash
# As one-late-slice-leaves-a-burst-in-the-low-class, but every second iteration ends with one more slice of 16 bytes, and the
# late slice is in the fourth. The heads are then taken from that iteration alone, and never again, so the whole small burst
# stays in the low class. The control has no late slice.
. "$(dirname "$0")/../lib/two_classes.sh"
cat > job.py <<'J'
from bursts import burst, judge
from check import CONTROL
parts, COMPUTING = [], 0.03
for iteration in range(1, 25):
    delay = COMPUTING if iteration == 4 and not CONTROL else 0
    parts.append(burst(0.3, 28, last_is_late_by=delay))
    parts.append(burst(COMPUTING - delay, 960))
    if iteration % 2 == 0: burst(0, 1, size=16)
judge(parts)
J
local_ranks
conclude
