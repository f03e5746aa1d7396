#!/bin/bash
# A host's second NIC is down as its rank opens its first connection. It comes back, and the first NIC then fails. A peer
# that connects now should use the one that works. In the control, the second NIC is up from the start.
. "$(dirname "$0")/../lib/several_nics.sh"
hosts_with_nics 10.0.{0,1}.HOST/24
[ "$CONTROL" ] || set_link 1 down
start_job
[ "$CONTROL" ] || set_link 1 up
sleep 2
set_link 0 down
end_job
