#!/bin/bash
# A router limits the rate to 200 Mbit/s by dropping, with no queue, as the policers of virtual switches do. A sender should
# slow down: it should put under 1.5 times its data on the wire, and leave a CUBIC flow half of its share. CONTROL=1 passes.
export LIMIT=120
. "$(dirname "$0")/../lib/harness.sh"
need nft
T=$TAKETURNS
"$T" keygen > key || exit 2
routed_hosts() {  # The n-th host is 10.0.n.2, behind the router r, whose port toward a is to-a
  ip netns add r; ip -n r link set lo up; ip netns exec r sysctl -qw net.ipv4.ip_forward=1
  local n=0; for h in "$@"; do n=$((n + 1)); ip netns add "$h"; ip -n "$h" link set lo up
    ip -n r link add "to-$h" up type veth peer name eth0 netns "$h"; ip -n r address add 10.0.$n.1/24 dev "to-$h"
    ip -n "$h" address add 10.0.$n.2/24 dev eth0; ip -n "$h" link set eth0 up; ip -n "$h" route add 10.0.0.0/8 via 10.0.$n.1
  done
}
routed_hosts a b
if [ "$CONTROL" = 1 ]; then tc -n r qdisc add dev to-b root tbf rate 200mbit burst 128k latency 10ms
else ip netns exec r nft 'add table ip t; add chain ip t c { type filter hook forward priority 0; }
  add rule ip t c iifname to-a limit rate over 24414 kbytes/second burst 1000 kbytes drop'; fi || exit 2
cat > tcp.py <<'P'
import socket, sys, time
if sys.argv[1] == "in":  # Prints the Mbit/s from the first second to the fourth.
    peer = socket.create_server(("", 9001)).accept()[0]; peer.settimeout(0.1); start = time.time(); got = 0
    while time.time() < start + 4:
        try: got += len(peer.recv(1 << 20)) * (time.time() > start + 1)
        except TimeoutError: pass
    print(round(got * 8 / 3e6))
else:
    peer = socket.socket(); peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic"); peer.connect(("10.0.2.2", 9001))
    try:
        while True: peer.sendall(bytes(1 << 20))
    except OSError: pass
P
head -c 150000000 /dev/urandom > data
sent() { ip netns exec a cat /sys/class/net/eth0/statistics/tx_bytes; }
transfer() { rm -rf r s copy; ip netns exec b "$T" recv --listen 0.0.0.0:9000 --key key --state r --out copy &
  ip netns exec a "$T" send --to 10.0.2.2:9000 --key key --state s data > /dev/null && wait $! && cmp data copy; }
before=$(sent); transfer || exit 1; wire=$((($(sent) - before) / 1000000))
ip netns exec b python3 tcp.py in > rate & sleep 0.5; ip netns exec a python3 tcp.py out & transfer || exit 1; wait
echo "alone, $wire MB went out for a file of 150 MB; beside it, CUBIC got $(cat rate) of 200 Mbit/s"
[ $wire -lt 225 ] && [ "$(cat rate)" -ge 50 ]
