#!/bin/bash
# Two hosts have two NICs each, with a subnet for each NIC, and filter by reverse path strictly (rp_filter=1). An endpoint
# on one host's eth0 sends to one on the other's eth1. With one port in `ports` it cannot reach that peer, whose route leaves
# by another NIC than its own. CONTROL=1 allows a second port.
. "$(dirname "$0")/../lib/probe.sh"
two_hosts
ip -n a link add eth1 type veth peer name eth1 netns b || exit 2
ip -n a address add 10.0.1.1/24 dev eth1 && ip -n b address add 10.0.1.2/24 dev eth1 || exit 2
for host in a b; do
  ip -n $host link set eth1 up && ip netns exec $host sysctl -qw net.ipv4.conf.all.rp_filter=1 || exit 2
done
build <<'CPP'
int main() {
  const Settings settings{.ports = {7000, uint16_t(control ? 7001 : 7000)}};
  const pid_t receiver = start([&]() -> int {
    enter("b");
    Endpoint endpoint({.listen = at("10.0.1.2:7000"), .key = key, .settings = settings});
    Receiver in = endpoint.open_receiver("data");
    while (true) in.start_commit(in.receive(60s).end);
  });
  const int end = end_of(start([&] {
    enter("a");
    Endpoint endpoint({.listen = at("10.0.0.1:7000"), .key = key, .settings = settings});
    Sender out = endpoint.open_sender(at("10.0.1.2:7000"), "data", {{.timeout = 5s}});
    try {
      out.send(bytes_of(1), 10s), out.flush(10s);
    } catch (const Error& error) {
      return printf("the message did not arrive: %s\n", error.what()), 1;
    }
    puts("the message arrived");
    leave(0);
  }));
  stop(receiver);
  return end;
}
CPP
./probe
