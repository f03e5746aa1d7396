#!/bin/bash
# Two ranks attach two callbacks of receives, which sum, in the same order, but each from a task of its own, as a thread pool would. The messages
# come in different orders, and the sums are swapped with no error. CONTROL=1 attaches both from one thread.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
#include <future>
int main() {
  const auto members = loopback(2);
  const auto statuses = finish(start(2, [&](int rank) {
    GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    Group group(endpoint, {.rank = rank, .members = members, .timeout = 8s});
    int sums[2][1] = {{1}, {1000}}, notes[2][1], note[1] = {};
    std::atomic<int> ended = 0;
    try {
      group.barrier().wait();
      for (int tag : {0, 1}) {
        std::async(control ? std::launch::deferred : std::launch::async, [&] {
          group.receive(bytes(notes[tag]), 1 - rank, tag).on_done({group}, [&, tag] {
            group.all_reduce(bytes(sums[tag]), DataType::int32).notify([&] { ++ended; });
          });
        }).get();
      }
      for (int turn : {0, 1}) group.send(bytes(note), 1 - rank, control ? turn : turn ^ rank).wait(), sleep_for(300ms);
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
