#!/bin/bash
# As callbacks-of-receives-swap-two-sums, but each rank has two endpoints, with one receive on each.
# CONTROL=1 sends the messages in the same order.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(2), others = loopback(2);
  const auto statuses = finish(start(2, [&](int rank) {
    GroupEndpoint first({{.listen = members[rank], .key = key}}), second({{.listen = others[rank], .key = key}});
    Group group(first, {.rank = rank, .members = members, .timeout = 8s});
    Group other(second, {.rank = rank, .members = others, .timeout = 8s});
    GroupOptions options{.rank = rank, .members = members, .timeout = 8s};
    options.name = "messages";
    Group messages(first, options);
    Group* const groups[] = {&messages, &other};
    int sums[2][1] = {{1}, {1000}}, notes[2][1], note[1] = {};
    std::atomic<int> ended = 0;
    try {
      group.barrier().wait();
      for (int which : {0, 1}) {
        groups[which]->receive(bytes(notes[which]), 1 - rank, 0).on_done({group}, [&, which] {
          try {
            group.all_reduce(bytes(sums[which]), DataType::int32).notify([&] { ++ended; });
          } catch (const Error& error) {
            printf("rank %d was told: %s\n", rank, error.what()), ++shared[0], leave(0);
          }
        });
      }
      for (int turn : {0, 1}) groups[control ? turn : turn ^ rank]->send(bytes(note), 1 - rank, 0).wait(), sleep_for(300ms);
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
