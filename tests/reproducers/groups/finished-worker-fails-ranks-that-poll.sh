#!/bin/bash
# G7: "A rank whose operations succeeded can exit without failing others." No fault. Rank 0 collects one result from each
# worker, from any source. A worker looks at a spare "stop" receive with done() after each step of its computation.
# The first worker sends its result and calls exit(0). The other's glances are taken for a wait, so the group fails.
# Release 0.2 passes. With CONTROL=1, the workers do not look.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(3);
  finish(start(3, [&](int rank) {
    Group group(GroupEndpoint({{.listen = members[rank], .key = key}}), {.rank = rank, .members = members});
    long result[1] = {rank}, stop[1];
    try {
      group.barrier().wait();
      if (rank == 0) {
        for (int worker = 1; worker < 3; ++worker) group.receive(bytes(result)).wait(), ++shared[0];
        return;
      }
      const Operation stopped = group.receive(bytes(stop), 0, 9);
      for (int step = 0; step < (rank == 1 ? 5 : 50) && (control || !stopped.done()); ++step) sleep_for(100ms);
      group.send(bytes(result), 0).wait();
      exit(0);
    } catch (const Error& error) {
      printf("rank %d: %s\n", rank, error.what());
    }
  }), 20s);
  printf("results collected: %ld of 2\n", shared[0].load());
  leave(shared[0] != 2);
}
CPP
