#!/bin/bash
# Four ranks run the same single-threaded program. Each starts a barrier of its pair and one of the world, computes, and then
# attaches an `on_done` to each, which sums a buffer of its own in the world. One pair's barrier ends late, so there the world's
# callback runs first. The buffers are mixed, with no error.
# CONTROL=1 has no straggler.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(4);
  const auto statuses = finish(start(4, [&](int rank) {
    GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    Group world(endpoint, {.rank = rank, .members = members, .timeout = 8s});
    Group pair(endpoint, {.rank = rank % 2, .members = {members[rank & 2], members[rank | 1]}, .name = "pair"});
    int sums[2][1] = {{1}, {1000}};
    std::atomic<int> ended = 0;
    const auto sum = [&](int index) { world.all_reduce(bytes(sums[index]), DataType::int32).notify([&] { ++ended; }); };
    try {
      pair.barrier().wait();
      world.barrier().wait();
      const Operation all_met = world.barrier();
      const bool is_late = rank == 3 && !control;
      if (is_late) sleep_for(1s);
      const Operation pair_met = pair.barrier();
      if (!is_late) sleep_for(500ms);
      pair_met.on_done({world}, [&] { sum(0); });
      all_met.on_done([&] { sum(1); });
      while (ended < 2) sleep_for(1ms);
      world.barrier().wait();
      printf("rank %d got %d and %d, for 4 and 4000\n", rank, sums[0][0], sums[1][0]);
      shared[0] += sums[0][0] != 4 || sums[1][0] != 4000;
    } catch (const Error& error) {
      printf("rank %d was told: %s\n", rank, error.what()), ++shared[0];
    }
  }), 30s);
  if (std::ranges::count(statuses, 0) != 4 && shared[0] == 0) puts("a rank did not finish"), leave(2);
  printf("ranks without the right sums: %ld of 4\n", shared[0].load());
  leave(shared[0] > 0);
}
CPP
