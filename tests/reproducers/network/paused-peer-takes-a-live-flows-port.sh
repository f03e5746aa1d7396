#!/bin/bash
# N2, N13: an endpoint with `paths=2` sends to two peers. Toward the live one, three ports in four are dead, the
# listening one among them, and the flow has settled on one that works. Then the other peer is paused. Its flow replaces
# the last port again and again although the live flow needs it (PortTable::replace_in_silence and fresh_port), and uses
# up the replacements that the live flow could search with. The control pauses nobody.
. "$(dirname "$0")/../lib/releases.sh"
cat >ends.py <<'J'
import os, signal, subprocess, sys, time, taketurns as tt
from check import *
key, peers = tt.Key.from_file("key"), ["127.0.0.3:7000", "127.0.0.4:7000"]
if sys.argv[1:]:
    receiver = tt.Endpoint(key, sys.argv[1]).open_receiver(sys.argv[1])
    while True: receiver.commit(receiver.receive().end)
children = [subprocess.Popen([sys.executable, "ends.py", peer]) for peer in peers]
endpoint = tt.Endpoint(key, "127.0.0.2:7000", paths=2, mtu=1500)
live, other = senders = [endpoint.open_sender(peer, peer) for peer in peers]
def step(sender, size):
    began = time.monotonic()
    sender.send(bytes(size)), sender.flush()
    return time.monotonic() - began
for sender in senders: step(sender, 1 << 20)
rules = "".join(f"add rule ip f c ip daddr 127.0.0.3 {ports} drop;" for ports in ["udp sport 7000", "jhash udp sport mod 4 seed 5 != 0"])
subprocess.run(["nft", "add table ip f; add chain ip f c { type filter hook input priority 0; };" + rules], check=True)
step(live, 1 << 20)
if not CONTROL: children[1].send_signal(signal.SIGSTOP)
other.send(b"x")
end, lost = time.monotonic() + 10, 0
while time.monotonic() < end:
    if (took := step(live, 50_000)) > 0.5: lost += took
    time.sleep(0.002)
verdict(lost > 2, f"the live stream stood still for {lost:.1f} s")
os._exit(0)
J
"$PY" ends.py
conclude
