#!/bin/bash
# Two callbacks of a change each start a sum in the next generation. Rank 1 attaches the second after that generation has
# joined, while the first still computes. Only the second got a place, so its sum came first. CONTROL=1 attaches both at once.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(2);
  finish(start(2, [&](int rank) {
    GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    Group group(endpoint, {.rank = rank, .members = members, .timeout = 8s});
    int sums[2][1] = {{1}, {1000}};
    std::atomic<bool> has_joined = false;
    group.barrier().wait();
    if (rank == 0) sleep_for(300ms);
    NextGroup change = group.begin_change({});
    change.operation().on_done([&] {
      has_joined = true;
      sleep_for(300ms);
      group = change.get();
      group.all_reduce(bytes(sums[0]), DataType::int32);
    });
    while (rank == 1 && !control && !has_joined) sleep_for(1ms);
    change.operation().on_done([&] { group.all_reduce(bytes(sums[1]), DataType::int32); });
    change.operation().wait();
    group.barrier().wait();
    printf("rank %d got %d and %d, for 2 and 2000\n", rank, sums[0][0], sums[1][0]);
    shared[0] += sums[0][0] == 2 && sums[1][0] == 2000;
  }), 30s);
  printf("ranks without the right sums: %ld of 2\n", 2 - shared[0]);
  leave(shared[0] != 2);
}
CPP
