#!/bin/bash
# S8. No fault and no other traffic. Each of eight senders with a NIC of 1 Gbit/s sends 5 MB over a link of its own, which
# a router shapes to 2 Mbit/s with a buffer of 100 ms. They flood their links until their own heartbeats are lost, and
# show as stalled. CONTROL=1 gives them NICs of the link's rate.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/processes.sh"
echo 1 >/proc/sys/net/ipv4/ip_forward || exit 2
for host in {0..15}; do
  ip netns add "host$host" && ip link add "to$host" type veth peer name eth0 netns "host$host" &&
    ip address add "10.1.$host.1/24" dev "to$host" && ip link set "to$host" up &&
    ip -n "host$host" address add "10.1.$host.2/24" dev eth0 && ip -n "host$host" link set eth0 up &&
    ip -n "host$host" route add default via "10.1.$host.1" || exit 2
  ((host % 2 == 0)) || tc qdisc add dev "to$host" root tbf rate 2mbit burst 3200 latency 100ms || exit 2
done
run_cpp <<'CPP'
#include <fcntl.h>
int main() {
  constexpr int kPairs = 8;
  constexpr uint64_t kMessages = 250;
  auto &stalled = shared_value(), &ended = shared_value();
  const bool ran = run_ranks(2 * kPairs, [&](int host) {
    if (setns(open(("/run/netns/host" + std::to_string(host)).c_str(), O_RDONLY), CLONE_NEWNET) != 0) cannot("setns");
    EndpointOptions options{.listen = Address::ipv4(0, 7000), .key = key};
    options.settings.nic_rate = Rate::bits_per_second(control ? 2e6 : 1e9);
    Endpoint endpoint(options);
    if (host % 2 == 1) {
      Receiver receiver = endpoint.open_receiver("burst");
      for (uint64_t count = 0; count < kMessages; ++count) receiver.start_commit(receiver.receive(40s).end);
      until([&] { return ended == kPairs; }, 20s);
      return;
    }
    sleep_for(500ms + host * 50ms);
    Sender sender = endpoint.open_sender(Address::ipv4(0x0a010102 + (host << 8), 7000), "burst");
    const std::vector<std::byte> message(20'000);
    for (uint64_t count = 0; count < kMessages; ++count) sender.send(message, 1s);
    long stalled_for = 0;
    until([&] {
      sleep_for(20ms);
      stalled_for += sender.status().state == StreamState::stalled ? 21 : 0;
      return sender.acknowledged().messages == kMessages;
    }, 40s);
    printf("%ld kB delivered, %ld kB sent, stalled for about %ld ms\n", long(sender.acknowledged().bytes / 1000),
           long(endpoint.statistics().flows[0].sent.count() / 1000), stalled_for);
    stalled += stalled_for > 0;
    ++ended;
  }, 45s);
  if (!ran && stalled == 0) cannot("a process failed");
  printf("streams that stalled on a working link: %ld of %d\n", stalled.load(), kPairs);
  return stalled > 0;
}
CPP
