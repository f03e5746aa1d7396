#!/bin/bash
# A link fails for about 12 s just after a communicator's last slice has crossed it. The receiver destroys that
# communicator in order, and goes on with another. The cut is far shorter than the silence, and the slice was received,
# so its send should not fail. The control has cuts of about 3 s.
. "$(dirname "$0")/../lib/cut_at_the_end.sh"
if [ "$CONTROL" ]; then cut_at_the_end close 3.{0,2,4,6,8}; else cut_at_the_end close 12.{0,2,4,6,8}; fi
