#!/bin/bash
# G7: "Once a rank's operations have succeeded, it can exit without failing the others." No fault. Rank 2 finishes and
# calls exit(0). Rank 0 has a receive from any source, and fails the group, because rank 1 is in a wait. But that wait
# would end by itself:
#   timed:    rank 1 waits up to 3 s for an optional message, and then sends what rank 0 is waiting for.
#   callback: rank 0 listens through on_done, computes for 3 s, and then sends what rank 1 is waiting for.
# With CONTROL=1, rank 2 closes its group before it exits.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  bool is_faulty = false;
  for (const bool is_timed : {true, false}) {
    const auto members = loopback(3);
    const auto ranks = start(3, [&](int rank) {
      long order[1] = {}, result[1] = {};
      Group group(GroupEndpoint({{.listen = members[rank], .key = key}}), {.rank = rank, .members = members});
      try {
        group.barrier().wait();
        if (rank == 2 && !control) exit(0);
        if (rank == 1) {
          const Operation next = group.receive(bytes(order), 0);
          is_timed ? void(next.wait_for(3s)) : next.wait();
          group.send(bytes(result), 0, 1).wait();
        } else if (rank == 0) {
          const Operation listener = group.receive(bytes(result), Group::kAnySource, 1);
          if (!is_timed) {
            listener.on_done([] {});
            sleep_for(3s);
            group.send(bytes(order), 1).wait();
          }
          listener.wait();
        }
      } catch (const Error& error) {
        printf("rank %d: %s\n", rank, error.what());
        leave(1);
      }
    });
    const bool failed = finish(ranks, 15s) != std::vector{0, 0, 0};
    printf("%s: the job %s\n", is_timed ? "timed" : "callback", failed ? "failed" : "succeeded");
    is_faulty |= failed;
  }
  leave(is_faulty);
}
CPP
