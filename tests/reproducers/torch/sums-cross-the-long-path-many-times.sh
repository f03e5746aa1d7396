#!/bin/bash
# Eight ranks are at two stated sites, with 300 Mbit/s and 40 ms between those. An all-reduce needs to send one copy of the
# tensor each way. Here the ranks alternate between the sites, as they can when a coordinator or a change of the group
# numbers them. The figure counts what enters the path, with retransmissions. The control has one rank at each site.
. "$(dirname "$0")/../lib/sites.sh"
two_sites 4 4 300e6 0.04
cat >job.py <<'PY'
import os, socket, subprocess, time
import torch, torch.distributed as dist


def sent():
    return int(subprocess.check_output("ip netns exec user-ra cat /sys/class/net/wan/statistics/tx_bytes".split()))


os.environ["TAKETURNS_SITE"] = socket.gethostname()[0]
dist.init_process_group("taketurns")
tensor, calls = torch.ones(4_000_000), 4
for call in range(-2, calls):
    if call == 0 and dist.get_rank() == 0:
        before, began = sent(), time.monotonic()
    dist.all_reduce(tensor)
assert tensor.eq(dist.get_world_size() ** (calls + 2)).all()
if dist.get_rank() == 0:
    print(f"a call takes {(time.monotonic() - began) / calls:.2f} s, and the limit is 0.45 s")
    open("copies", "w").write(f"{(sent() - before) / calls / tensor.nbytes:.2f}")
dist.destroy_process_group()
PY
"$TAKETURNS" keygen >key && chmod 600 key && export TAKETURNS_KEY_FILE=$PWD/key
ranks "$([ "$CONTROL" ] && echo a1 b1 || echo a1 b1 a2 b2 a3 b3 a4 b4)" && [ -s copies ] || exit 2
echo "copies of the tensor that one call sends across, each way: $(cat copies)"
awk '{ exit $1 > 1.6 }' copies
