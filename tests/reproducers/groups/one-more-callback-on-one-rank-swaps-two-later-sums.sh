#!/bin/bash
# Rank 0 sends rank 1 a message, with an `on_done` that starts nothing, and that is long over. Both ranks then post two receives,
# and the `on_done` of each sums a buffer of its own. At rank 1 the second message comes first, and the sums are mixed.
# CONTROL=1 attaches nothing to the first send.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(2);
  const auto statuses = finish(start(2, [&](int rank) {
    GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    Group group(endpoint, {.rank = rank, .members = members, .timeout = 8s});
    int sums[2][1] = {{1}, {1000}}, incoming[2][1], outgoing[1] = {};
    std::atomic<int> ended = 0;
    try {
      const Operation first = rank == 0 ? group.send(bytes(outgoing), 1) : group.receive(bytes(incoming[0]), 0);
      if (rank == 0 && !control) first.on_done([] {});
      first.wait();
      for (const int tag : {0, 1}) {
        group.receive(bytes(incoming[tag]), 1 - rank, tag).on_done({group}, [&, tag] {
          group.all_reduce(bytes(sums[tag]), DataType::int32).notify([&] { ++ended; });
        });
      }
      for (const int turn : {0, 1}) sleep_for(300ms), group.send(bytes(outgoing), 1 - rank, rank == 0 ? 1 - turn : turn).wait();
      while (ended < 2) sleep_for(1ms);
      group.barrier().wait();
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
