#!/bin/bash
# A link fails for 45 s just after a job's last slice has crossed it, and the receiver exits. The cut is shorter than the
# silence of 60 s, and the slice was received, so its send should not fail. The control has cuts of 5 s.
. "$(dirname "$0")/../lib/cut_at_the_end.sh"
if [ "$CONTROL" ]; then cut_at_the_end exit 5 5.5; else cut_at_the_end exit 45 45.5; fi
