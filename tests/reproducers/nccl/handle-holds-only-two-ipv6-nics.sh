#!/bin/bash
# Two hosts have four NICs each, with IPv6 addresses. One host loses its first two, as when a card with two ports fails.
# A peer that connects now should use the other two. The control has IPv4 addresses.
. "$(dirname "$0")/../lib/several_nics.sh"
if [ "$CONTROL" ]; then hosts_with_nics 10.0.{0..3}.HOST/24; else hosts_with_nics fd00:{0..3}::HOST/64; fi
start_job
set_link 0 down
set_link 1 down
end_job
