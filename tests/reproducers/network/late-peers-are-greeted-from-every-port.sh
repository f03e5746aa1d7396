#!/bin/bash
# An endpoint opens a stream to each of 256 peers, which start 8 s late. With so many peers, a flow is promised to use at most
# 4 source ports, so that a firewall needs about 1,024 entries. Plain sockets stand in for the peers, and count the ports.
# CONTROL=1 sets `paths` to 4.
. "$(dirname "$0")/../lib/probe.sh"
build <<'CPP'
#include <arpa/inet.h>
#include <set>
constexpr int kPeers = 256;
int main() {
  std::vector<int> peers;
  for (int index = 0; index < kPeers; ++index) {
    const sockaddr_in address{AF_INET, htons(7000 + index)};
    peers.push_back(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0));
    if (bind(peers.back(), (const sockaddr*)&address, sizeof address) != 0) return 2;
  }
  const pid_t sender = start([] {
    Endpoint endpoint({.key = key, .settings = {.paths = control ? 4 : 0}});
    std::vector<Sender> streams;
    for (int index = 0; index < kPeers; ++index) streams.push_back(endpoint.open_sender(local(7000 + index), std::to_string(index)));
    return pause();
  });
  std::set<std::pair<int, int>> entries;
  for (const double until = now() + 8; now() < until; sleep_for(10ms)) {
    for (const int peer : peers) {
      sockaddr_in from{};
      socklen_t size = sizeof from;
      for (char byte; recvfrom(peer, &byte, 1, 0, (sockaddr*)&from, &size) >= 0;) entries.emplace(peer, from.sin_port);
    }
  }
  stop(sender);
  printf("%zu pairs of ports were used, %.1f for each peer\n", entries.size(), 1.0 * entries.size() / kPeers);
  return entries.size() > 14 * kPeers;  // This leaves room for a silent port to be replaced each second.
}
CPP
./probe
