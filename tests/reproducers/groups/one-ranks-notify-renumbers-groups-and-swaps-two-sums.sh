#!/bin/bash
# Two ranks run the same single-threaded program, but rank 0 once logs the end of a barrier with `notify`. Each then posts a receive
# in two groups, and the `on_done` of each sums a buffer of its own in the world. The messages come in different orders, and the
# sums are mixed. CONTROL=1 has no `notify`.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(2);
  const auto statuses = finish(start(2, [&](int rank) {
    GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    const auto open = [&](const char* name) {
      return Group(endpoint, {.rank = rank, .members = members, .name = name, .timeout = 8s});
    };
    Group world = open("world"), groups[] = {open("rows"), open("columns")};
    int sums[2][1] = {{1}, {1000}}, incoming[2][1], outgoing[1] = {};
    std::atomic<int> ended = 0;
    try {
      const Operation met = groups[1].barrier();
      if (rank == 0 && !control) met.notify([] { puts("the ranks have met"); });
      met.wait();
      for (const int index : {0, 1}) {
        groups[index].receive(bytes(incoming[index]), 1 - rank).on_done({world}, [&, index] {
          world.all_reduce(bytes(sums[index]), DataType::int32).notify([&] { ++ended; });
        });
      }
      for (const int turn : {0, 1}) sleep_for(300ms), groups[turn ^ rank].send(bytes(outgoing), 1 - rank).wait();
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
