#!/bin/bash
# Rank 0 has once attached an `on_done` to a barrier, and rank 1 has not. Two sums then follow, one from a chain through another group, and
# one from a callback of the world's barrier. The ranks make them in different orders, and both sums are mixed.
# CONTROL=1 attaches nothing to the first barrier.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(2);
  const auto statuses = finish(start(2, [&](int rank) {
    GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    Group world(endpoint, {.rank = rank, .members = members, .timeout = 8s});
    Group other(endpoint, {.rank = rank, .members = members, .name = "other", .timeout = 8s});
    int sums[2][1] = {{1}, {1000}};
    std::atomic<int> ended = 0;
    const auto sum = [&](int at) { world.all_reduce(bytes(sums[at]), DataType::int32).notify([&] { ++ended; }); };
    try {
      const Operation start = world.barrier();
      if (rank == 0 && !control) start.on_done([] {});
      start.wait();
      const Operation first = world.barrier(), second = world.barrier();
      if (rank == 0) sleep_for(300ms);
      first.on_done({other, world}, [&] { other.barrier().on_done({world}, [&] { sum(0); }); });
      if (rank == 0) sleep_for(300ms);
      second.on_done([&] { sum(1); });
      while (ended < 2) sleep_for(1ms);
      world.barrier().wait();
      printf("rank %d got %d and %d, for 2 and 2000\n", rank, sums[0][0], sums[1][0]);
      shared[0] += sums[0][0] != 2 || sums[1][0] != 2000;
    } catch (const Error& error) {
      printf("rank %d was told: %s\n", rank, error.what()), ++shared[0];
    }
  }), 30s);
  if (std::ranges::count(statuses, 0) != 2 && shared[0] == 0) puts("a rank did not finish"), leave(2);
  printf("ranks without the right sums: %ld of 2\n", shared[0].load());
  leave(shared[0] > 0);
}
CPP
