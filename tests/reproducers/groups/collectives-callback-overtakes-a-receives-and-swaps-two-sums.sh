#!/bin/bash
# Two ranks run the same single-threaded program. Each posts a receive and starts a barrier, computes, and then attaches an
# `on_done` to each, which sums a buffer of its own. One rank's message is late, so there the barrier's callback runs first.
# Each buffer is summed with the other one, with no error.
# CONTROL=1 sends both messages in time.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(2);
  const auto statuses = finish(start(2, [&](int rank) {
    GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    Group group(endpoint, {.rank = rank, .members = members, .timeout = 8s});
    int sums[2][1] = {{1}, {1000}}, incoming[1], outgoing[1] = {};
    std::atomic<int> ended = 0;
    const auto sum = [&](int index) { group.all_reduce(bytes(sums[index]), DataType::int32).notify([&] { ++ended; }); };
    const bool is_late = rank == 0 && !control;
    try {
      group.barrier().wait();
      const Operation received = group.receive(bytes(incoming), 1 - rank), met = group.barrier();
      if (!is_late) group.send(bytes(outgoing), 1 - rank);
      sleep_for(500ms);
      received.on_done({group}, [&] { sum(0); });
      met.on_done([&] { sum(1); });
      if (is_late) sleep_for(500ms), group.send(bytes(outgoing), 1 - rank);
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
