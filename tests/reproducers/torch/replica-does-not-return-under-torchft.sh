#!/bin/bash
# The example of DiLoCo runs at two cloud sites, with its coordinator on a third host. One replica is killed, and comes back. Then
# the other's host vanishes, and comes back. The survivor must train on each time, and each returning replica must get its weights.
# TORCH_PYTHON must have PyTorch 2.14. If it lacks torchft, lib/stand_in is used. The control has no faults.
LIMIT=280
. "$(dirname "$0")/../lib/sites.sh"
unset GLOO_SOCKET_IFNAME
two_sites 2 1 500e6 0.04 0.001
public_address a1 && public_address a2 && public_address b1 && hairpin a1 a2 b1
if "$PY" -c 'import importlib.util, sys; sys.exit(not importlib.util.find_spec("torchft"))'; then
  on a2 "${PY%/*}/torchft_lighthouse" --bind 0.0.0.0:29510 --min_replicas 1 --join_timeout_ms 10000 2>lighthouse.log &
else
  echo "torchft is not installed, so a stand-in is used"
  export PYTHONPATH=$LIB/stand_in
  on a2 "$PY" "$LIB/stand_in/lighthouse.py" &
fi
"$PY" -c 'import taketurns; print(taketurns.Key.generate().to_text())' >key && chmod 600 key || exit 2
export TAKETURNS_KEY_FILE=$PWD/key TORCHFT_LIGHTHOUSE=http://198.18.2.1:29510 EXAMPLE=$HERE/../../../examples/torchft/diloco.py
cat >check.py <<'PY'
import os, re, subprocess, sys, time
from pathlib import Path

ADDRESSES, logs = {"a1": "198.18.1.1", "b1": "198.18.1.2"}, {}


def start(host):
    logs[host] = Path(f"{host}-{time.monotonic()}.log")
    variables = dict(RANK="0", WORLD_SIZE="1", MASTER_ADDR="127.0.0.1", GLOO_SOCKET_IFNAME="eth0", TAKETURNS_ADDRESS=ADDRESSES[host])
    command = [sys.executable, os.environ["EXAMPLE"], host, "--rounds", "9999", "--steps-per-round", "5", "--timeout", "5"]
    output = logs[host].open("w")
    return subprocess.Popen(["ip", "netns", "exec", f"user-{host}", *command], env=os.environ | variables, stdout=output, stderr=output)


def rounds(host, sites):
    found = re.findall(rf"^round (\d+): sites {sites}, loss (\S+), weights (\w+)$", logs[host].read_text(), re.M)
    return {int(number): (float(loss), weights) for number, loss, weights in found}


def await_three(what, find):
    """Rounds that are later than all so far."""
    began, last = time.monotonic(), max([0, *(number for host in logs for number in rounds(host, "."))])
    while sum(number > last for number in find()) < 3:
        if time.monotonic() > began + 80:
            sys.exit("\n".join([*(log.read_text()[-1500:] for log in logs.values()), f"it failed: {what}"]))
        time.sleep(0.1)
    print(f"{what} after {time.monotonic() - began:.1f} s", flush=True)


def await_both():
    shared = lambda: rounds("a1", 2).keys() & rounds("b1", 2).keys()
    await_three("both sites train", shared)
    if differing := [number for number in shared() if rounds("a1", 2)[number][1] != rounds("b1", 2)[number][1]]:
        sys.exit(f"the weights differ in rounds {differing}")


def set_link(host, state):
    subprocess.run(f"ip -n user-r{host[0]} link set h{host[1]} {state}".split(), check=True)


replicas = {host: start(host) for host in ADDRESSES}
await_both()
first_loss = min(rounds("a1", ".").items())[1][0]
for lost, survivor, vanishes in [] if os.environ["CONTROL"] else [("b1", "a1", False), ("a1", "b1", True)]:
    set_link(lost, "down" if vanishes else "up")
    replicas[lost].kill()
    await_three(f"{survivor} trains alone", lambda: rounds(survivor, 1))
    set_link(lost, "up")
    replicas[lost] = start(lost)
    await_both()
print(f"the weights stayed equal, and the loss went from {first_loss} to {max(rounds('a1', 2).items())[1][0]}")
PY
"$PY" check.py
