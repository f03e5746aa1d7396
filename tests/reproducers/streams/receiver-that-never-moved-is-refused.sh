#!/bin/bash
# F6, S5: `recv` loses its state folder, and is started again on the wildcard address of the same host. The host keeps the
# address that its name leads to. While `recv` waits, another interface gets a new address, as from DHCP. The receiver
# then claims to have moved, and refuses its sender at this and every later run. The control keeps that address.
. "$(dirname "$0")/../lib/releases.sh"
ip netns add h1 && ip netns add h2 && ip -n h2 link add office type veth peer name switch || exit 2
ip -n h2 address add 192.168.1.50/24 dev office && ip -n h2 link set office up && ip -n h2 link set switch up || exit 2
ip -n h1 link add fabric type veth peer name fabric index 9 netns h2 || exit 2
for n in 1 2; do
  ip -n h$n address add 10.0.0.$n/24 dev fabric && ip -n h$n link set fabric up && ip -n h$n link set lo up || exit 2
done
echo "10.0.0.2 storage" >hosts
mount --bind hosts /etc/hosts && chmod 600 key && head -c 3000000 /dev/urandom >source || exit 2
send() { on h1 "$TAKETURNS" send --to storage:7000 --key key --state sender --timeout 4s source >/dev/null; }
recv() { on h2 "$TAKETURNS" recv --listen 0.0.0.0:7000 --key key --state receiver --timeout 4s --out copy; }
recv 2>/dev/null &
send 2>/dev/null && wait && rm -r receiver copy || exit 2
recv 2>/dev/null &
sleep 1
if [ "${CONTROL:-0}" = 0 ]; then
  ip -n h2 address flush dev office && ip -n h2 address add 192.168.1.51/24 dev office || exit 2
fi
send 2>/dev/null
wait
recv 2>/dev/null &
if send 2>log && cmp -s source copy; then
  echo "good the file was sent again" >verdicts
else
  echo "bad after two runs the copy has $(stat -c %s copy) bytes: $(tail -n 1 log)" >verdicts
fi
conclude
