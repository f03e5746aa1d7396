#!/bin/bash
# Two ranks run the same program. Each awaits two headers with `notify`, which receives the body, whose `on_done` starts an all-reduce.
# The headers come in different orders at the two ranks, so the sums must be refused, or they are swapped with no error.
# CONTROL=1 sends them in the same order.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(2);
  const auto statuses = finish(start(2, [&](int rank) {
    GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    Group group(endpoint, {.rank = rank, .members = members, .timeout = 8s});
    int sums[2][1] = {{1}, {1000}}, notes[2][1], note[1] = {};
    std::atomic<int> ended = 0;
    const auto start_sum = [&](int tag) {
      try {
        group.all_reduce(bytes(sums[tag]), DataType::int32).notify([&] { ++ended; });
      } catch (const Error& error) {
        printf("rank %d was told: %s\n", rank, error.what()), leave(0);
      }
    };
    try {
      group.barrier().wait();
      for (int tag : {0, 1}) {
        group.receive(bytes(notes[tag]), 1 - rank, tag).notify([&, tag] {
          group.receive(bytes(notes[tag]), 1 - rank, tag).on_done([&, tag] { start_sum(tag); });
        });
      }
      for (int turn : {0, 0, 1, 1}) group.send(bytes(note), 1 - rank, control ? turn : turn ^ rank).wait(), sleep_for(200ms);
      while (ended < 2) sleep_for(1ms);
      group.barrier().wait();
      printf("rank %d got %d and %d, for 2 and 2000\n", rank, sums[0][0], sums[1][0]);
      shared[0] += sums[0][0] != 2 || sums[1][0] != 2000;
    } catch (const Error& error) {
      printf("rank %d was told: %s\n", rank, error.what());  // A clear error is not a wrong answer.
    }
  }), 30s);
  if (std::ranges::count(statuses, 0) != 2 && shared[0] == 0) puts("a rank did not finish"), leave(2);
  printf("ranks with wrong sums and no error: %ld of 2\n", shared[0].load());
  leave(shared[0] > 0);
}
CPP
