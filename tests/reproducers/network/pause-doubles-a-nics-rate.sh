#!/bin/bash
# Two ranks list a missing interface before the one that works, and state its rate. One is paused for a second, so the other
# looks for further rails. Its flow must not then count its one NIC twice. CONTROL=1 has no pause.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(2);
  const auto statuses = finish(start(2, [&](int rank) {
    GroupEndpointOptions options;
    options.listen = members[rank], options.key = key, options.interfaces = "nonesuch0,lo";
    options.settings.shared_memory = false, options.settings.nic_rate = Rate::bits_per_second(1e9);
    GroupEndpoint endpoint(options);
    Group group(endpoint, {.rank = rank, .members = members});
    std::vector<int> data(100'000);
    group.barrier().wait();
    if (rank == 1 && !control && system("kill -STOP $PPID; sleep 1; kill -CONT $PPID")) leave(2);
    group.all_reduce(bytes(data), DataType::int32).wait();
    if (rank == 0) shared[0] = endpoint.statistics().flows[0].rate.bits_per_second() / 1e6;
    group.barrier().wait();
  }), 60s);
  if (std::ranges::count(statuses, 0) != 2) puts("a rank did not finish"), leave(2);
  printf("the flow may send %ld Mbit/s through a NIC of 1000\n", shared[0].load());
  leave(shared[0] > 1000);
}
CPP
