#!/bin/bash
# A job at two clouds takes in a replacement at each, and both state their public addresses. They are listed only at their
# private ones, so neither reaches the other, and one is excluded. After the change, every pair of ranks must exchange data, a
# newcomer's neighbour must use its private address, and `elastic.address()` must have its public one.
# The control routes the private addresses, and states none.
. "$(dirname "$0")/../lib/sites.sh"
unset GLOO_SOCKET_IFNAME
two_sites 2 2 500e6 0.04
if [ -z "$CONTROL" ]; then
  for host in a1 a2 b1 b2; do public_address $host; done
  hairpin a1 a2 b1 b2
  export STORE_FOR_B=198.18.1.1
fi
cat >job.py <<'PY'
import os, socket, time
from datetime import timedelta
from pathlib import Path
import taketurns_torch, torch, torch.distributed as dist
from taketurns_torch import elastic

here, timeout = socket.gethostname(), timedelta(seconds=20)
site = "12"["ab".index(here[0])]
if here[1] == "1":
    dist.init_process_group("taketurns", timeout=timeout, world_size=2)
    Path(f"{here}.new").write_text(elastic.address())
    os.rename(f"{here}.new", here[0])
    elastic.grow(2)
else:
    public = "" if os.environ["CONTROL"] else f"198.18.2.{site}"
    os.environ["TAKETURNS_ADDRESS"] = public
    while not os.path.exists(here[0]):
        time.sleep(0.1)
    elastic.join(Path(here[0]).read_text(), timeout)
    assert elastic.address().startswith(public), elastic.address()
for _ in range(2):
    rank = float(dist.get_rank())
    dist.all_to_all_single(parts := torch.zeros(4, 50_000), torch.full((4, 50_000), rank))
    assert parts.mean(1).tolist() == [0, 1, 2, 3]
    elastic.shrink()
used = {flow["peer"].rpartition(":")[0] for flow in taketurns_torch.statistics()["flows"] if flow["bytes_sent"] > 1e5}
assert {each for each in used if each.endswith(site)} == {f"10.{site}.{3 - int(here[1])}.{site}"}, used
Path(f"done-{here}").touch()
dist.destroy_process_group()
PY
"$TAKETURNS" keygen >key && chmod 600 key && export TAKETURNS_KEY_FILE=$PWD/key
ranks "a1 b1 a2 b2"
count=$(find . -name 'done-*' | wc -l)
echo "ranks that finished: $count of 4"
[ "$count" = 4 ]
