#!/bin/bash
# A rank exits as soon as its last sum has succeeded, without closing its group, and its container's network is removed
# 0.1 s later. A third of all packets are lost at random. The other rank's sum then fails in some jobs, although "once a rank's
# operations have succeeded, it may exit without failing the others". CONTROL=1 keeps the network.
. "$(dirname "$0")/../lib/ranks.sh"
need nft
cpp_job <<'CPP'
void nft(const std::string& text) {
  if (system(("nft '" + text + "'").c_str()) != 0) leave(2);
}

int main() {
  int jobs = 0;
  for (const long end = milliseconds() + 45'000; jobs < 80 && shared[2] < 3 && milliseconds() < end; ++jobs) {
    const std::vector members = {Address::ipv4(0x7f000002, 7000 + jobs), Address::ipv4(0x7f000003, 7000 + jobs)};
    shared[0] = shared[1] = shared[3] = 0;
    const auto ranks = start(2, [&](int rank) {
      GroupEndpointOptions options{{.listen = members[rank], .key = key}};
      options.settings.shared_memory = false;  // As between two hosts.
      Group group(GroupEndpoint(options), {.rank = rank, .members = members, .timeout = 10s, .silence = 3s});
      std::vector<int32_t> numbers(10);
      for (int round = 0; round < 4; ++round, sleep_for(30ms)) group.all_reduce(bytes(numbers), DataType::int32).wait();
      for (++shared[0]; shared[1] == 0;) sleep_for(1ms);
      const Operation last = group.all_reduce(bytes(numbers), DataType::int32);
      last.wait_for(12s);
      if (last.done() && !last.error()) return ++shared[3], std::exit(0);
      printf("rank %d: %s\n", rank, last.error() ? last.error()->what() : "no end");
    });
    while (shared[0] < 2) sleep_for(5ms);
    nft("add table ip t; add chain ip t c { type filter hook input priority 0; }; add rule ip t c numgen random mod 3 0 drop");
    shared[1] = 1;
    for (int left = 10'000; shared[3] == 0 && left > 0; --left) sleep_for(1ms);
    sleep_for(100ms);
    if (!control) nft("add rule ip t c drop");
    finish(ranks, 14s);
    shared[2] += shared[3] == 1;
    nft("delete table ip t");
  }
  printf("jobs in which one rank succeeded and exited, and the other failed: %ld of %d\n", shared[2].load(), jobs);
  leave(shared[2] > 0);
}
CPP
