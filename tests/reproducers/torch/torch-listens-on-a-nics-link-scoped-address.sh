#!/bin/bash
# As first-address-of-a-nic-hides-its-working-one, under PyTorch. Each host names its one NIC, which also has an address that
# only that host can use. Linux lists that one first, so the ranks listen on it and never meet. CONTROL=1 has no such address.
. "$(dirname "$0")/../lib/bridge.sh"
hosts 2
for n in 0 1; do
  [ "${CONTROL:-0}" != 0 ] || ip -n "h$n" address add "169.254.7.$((n + 1))/32" dev eth0 scope link || exit 2
done
cat > job.py <<'J'
import torch
from bridge import *
try:
    join(10)
    x = torch.ones(1); dist.all_reduce(x)
    mark(f"result{RANK}", int(x))
except RuntimeError as error:
    mark(f"result{RANK}", error)
J
start_ranks; wait_for_ranks
[ -e result0 ] || { echo "the job did not run"; exit 2; }
echo "the sum of two ranks: $(cat result0)"
[ "$(cat result0)" = 2 ]
