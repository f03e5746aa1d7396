#!/bin/bash
# Two hosts of two ranks sum two buckets. The `on_done` of each bucket's sum within the host starts a reduce-scatter in the world, whose
# own `on_done` has a place and gathers. The buckets' callbacks run in the same order on every rank, and the place fixes the rest. But one
# host computes its second bucket later, and the group fails with `incompatible`.
# CONTROL=1 delays the second bucket on both hosts.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(4);
  const auto statuses = finish(start(4, [&](int rank) {
    GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    Group world(endpoint, {.rank = rank, .members = members, .timeout = 8s});
    Group host(endpoint, {.rank = rank % 2, .members = {members[rank & 2], members[rank | 1]}, .name = "host", .timeout = 8s});
    int buckets[2][4] = {{1, 1, 1, 1}, {1000, 1000, 1000, 1000}}, parts[2][1];
    std::atomic<int> ended = 0;
    try {
      world.barrier().wait(), host.barrier().wait();
      if (rank >= 2) sleep_for(200ms);
      for (const int at : {0, 1}) {
        if (at == 1 && (rank >= 2 || control)) sleep_for(500ms);
        const Output bucket = bytes(buckets[at]), part = bytes(parts[at]);
        host.all_reduce(bucket, DataType::int32).on_done({world}, [&, bucket, part] {
          world.reduce_scatter(split_evenly(Input(bucket), 4), part, DataType::int32).on_done([&, bucket, part] {
            world.all_gather(part, split_evenly(bucket, 4)).notify([&] { ++ended; });
          });
        });
      }
      while (ended < 2) sleep_for(1ms);
      world.barrier().wait();
      printf("rank %d got %d and %d, for 8 and 8000\n", rank, buckets[0][0], buckets[1][0]);
      shared[0] += buckets[0][0] != 8 || buckets[1][0] != 8000;
    } catch (const Error& error) {
      printf("rank %d was told: %s\n", rank, error.what());
      ++shared[0];
    }
  }), 30s);
  if (std::ranges::count(statuses, 0) != 4 && shared[0] == 0) puts("a rank did not finish"), leave(2);
  printf("ranks without the right sums: %ld of 4\n", shared[0].load());
  leave(shared[0] > 0);
}
CPP
