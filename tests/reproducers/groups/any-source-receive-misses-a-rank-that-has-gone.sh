#!/bin/bash
# G17. Rank 0 receives from any source, rank 1 waits for its answer, and rank 2 is killed or leaves. Each has one thread, so
# nobody can send any more, and both should name rank 2 long before the timeout. With CONTROL=1, rank 0 names the source.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  for (const bool is_killed : {true, false}) {
    const auto members = loopback(3);
    finish(start(3, [&](int rank) {
      Group group(GroupEndpoint({{.listen = members[rank], .key = key}}), {.rank = rank, .members = members});
      long value[1] = {};
      try {
        group.barrier().wait();
        if (rank == 2 && is_killed) raise(SIGKILL);
        if (rank < 2) group.receive(bytes(value), rank == 1 ? 0 : control ? 2 : Group::kAnySource).wait();
      } catch (const Error& error) {
        printf("rank %d: %s\n", rank, error.what());
        shared[0] += std::string_view(error.what()).find("rank 2") != std::string_view::npos;
      }
    }), 25s);
  }
  printf("errors that named rank 2: %ld of 4\n", shared[0].load());
  leave(shared[0] != 4);
}
CPP
