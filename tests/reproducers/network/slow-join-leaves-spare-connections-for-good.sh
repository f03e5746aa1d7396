#!/bin/bash
# internals/groups.md: "A rank has an idle TCP connection with each rank that it watches", and one with every other rank
# in a group of up to 64. One host of 16 is behind a queue of 0.2 s while its job joins, and the queue is then removed.
# That rank keeps over two connections for each peer for as long as it lives. Both ends probe each once a second.
# Cause: a signed dial that takes 0.1 s gets a plain one beside it, both ends may dial, and no spare one is ever closed.
# The control has no queue.
. "$(dirname "$0")/../lib/cluster.sh"
hosts 16
cluster_job <<'J'
int main() {
  constexpr int kHosts = 16;
  if (!control) limit_packets(15, 500, 150);
  const auto members = on_hosts(kHosts, 7000);
  start(kHosts, [&](int rank) {
    enter(rank);
    Group group(endpoint_at(members[rank]), {.rank = rank, .members = members});
    group.barrier().wait();
    ++shared[0];
    pause();
  });
  within(10s, [] { return shared[0] == kHosts; });
  limit_packets(15, 100'000, 1000);
  if (!within(10s, [] { return shared[0] == kHosts; })) cannot("the job did not join");
  sleep_for(15s);
  const long before = packets_toward(15);
  sleep_for(5s);
  const long rate = (packets_toward(15) - before) / 5;
  const long connections = number_from("ip netns exec h15 ss -Htn state established | wc -l");
  verdict(connections > 2 * (kHosts - 1), std::to_string(connections) + " connections with 15 peers, and " +
                                              std::to_string(rate) + " packets a second toward the idle rank");
}
J
