#!/bin/bash
# Two callbacks each start a sum, and on rank 1 the first throws before that. Its place was given up, so rank 1's second
# sum met rank 0's first, which succeeded with a wrong result. CONTROL=1 does not throw.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(2);
  finish(start(2, [&](int rank) {
    GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    Group group(endpoint, {.rank = rank, .members = members, .timeout = 8s});
    int sums[2][1] = {{1}, {1000}};
    std::optional<Operation> calls[2];
    group.barrier().wait();
    if (rank == 0) sleep_for(300ms);
    const Operation barrier = group.barrier();
    for (const int which : {0, 1}) {
      barrier.on_done([&, which] {
        if (rank == 1 && which == 0 && !control) throw std::runtime_error("the disk is full");
        calls[which] = group.all_reduce(bytes(sums[which]), DataType::int32);
        sleep_for(100ms);
      });
    }
    barrier.wait_for(10s);
    for (const int which : {0, 1}) {
      if (!calls[which] || !calls[which]->wait_for(10s)) continue;
      if (const auto error = calls[which]->error()) {
        printf("rank %d was told: %s\n", rank, error->what());
      } else {
        printf("rank %d got %d, for %d\n", rank, sums[which][0], which == 0 ? 2 : 2000);
        shared[0] += sums[which][0] != (which == 0 ? 2 : 2000);
      }
    }
    ++shared[1];
  }), 40s);
  if (shared[1] != 2) puts("a rank did not finish"), leave(3);
  printf("wrong sums that succeeded: %ld\n", shared[0].load());
  leave(shared[0] > 0);
}
CPP
