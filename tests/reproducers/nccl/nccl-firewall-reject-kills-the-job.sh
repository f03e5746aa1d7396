#!/bin/bash
# One host's firewall rejects incoming UDP for 2 s, as during a reload, while both ranks live and that host's own packets
# still get out. A PyTorch group survives this, and so should the plugin's connections. The control drops instead.
export LIMIT=88
. "$(dirname "$0")/../lib/jobs.sh"
two_hosts
cat > job.py <<'J'
import subprocess, threading
from proxy import *
from check import *
rank, communicator = int(os.environ["RANK"]), Communicator()
listener = communicator.listen(f"handle{rank}")
sender, receiver = communicator.connect(f"handle{1 - rank}"), communicator.accept(listener)
outgoing, incoming = sender.register(1000), receiver.register(1000)
def reload_firewall():
    rule = "add rule ip wall in meta l4proto udp " + ("drop" if CONTROL else "reject")
    subprocess.run(["nft", "add table ip wall; add chain ip wall in { type filter hook input priority 0; }; " + rule], check=True)
    time.sleep(2); subprocess.run("nft delete table ip wall".split(), check=True); tell("reloaded")
if rank == 1: threading.Timer(0.5, reload_firewall).start()
try:
    for step in range(100):
        for request in [receiver.receive(incoming), sender.send(outgoing)]: finish(request, 10)
        time.sleep(0.02)
    outcome = None
except NetError as error: outcome = error
hear("reloaded", 10)
if rank == 0: verdict(outcome, f"step {step} failed: {outcome}" if outcome else "all steps ended"); tell("over")
hear("over")
J
host_ranks
conclude
