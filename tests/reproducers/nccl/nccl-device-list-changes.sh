#!/bin/bash
# A communicator has learned its devices, and has no connection yet, since NCCL connects at first use. One interface
# loses its link, and a second communicator starts. The first one's device numbers should still mean the same interfaces.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
for n in 0 1; do
  ip link add name eth$n type veth peer name far$n && ip address add 10.0.$n.1/24 dev eth$n && ip link set eth$n up && ip link set far$n up || exit 2
done
sleep 1.1
cat > job.py <<'J'
import subprocess
from proxy import *
from check import *
first = Communicator()
before = first.devices()
assert before == ["eth0", "eth1"], before
if not CONTROL: subprocess.run("ip link set far0 down".split(), check=True)
time.sleep(1.2)
Communicator()
after = first.devices()
try: first.listen("handle", device=1); outcome = ""
except NetError as error: outcome = f", and on its healthy device 1, {error}"
verdict(after[:2] != before or outcome, f"the first communicator's devices were {before} and are {after}{outcome}")
J
NCCL_SOCKET_IFNAME=eth "$PY" job.py
conclude
