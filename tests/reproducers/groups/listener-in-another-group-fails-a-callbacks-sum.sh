#!/bin/bash
# Rank 0 keeps a spare receive posted in the world, with `notify`, as the guide advises for a callback that starts no collective.
# All ranks sum in a subgroup, and its `on_done` sums in the world. The group fails with `incompatible`.
# CONTROL=1 has no listener.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(2);
  const auto statuses = finish(start(2, [&](int rank) {
    GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    int request[1], part[1] = {1};
    Group world(endpoint, {.rank = rank, .members = members, .timeout = 8s});
    Group inner(endpoint, {.rank = rank, .members = members, .name = "inner", .timeout = 8s});
    try {
      if (rank == 0 && !control) world.receive(bytes(request)).notify([] {});
      std::optional<Operation> outer;
      const Operation first = inner.all_reduce(bytes(part), DataType::int32);
      first.on_done({world}, [&] { outer = world.all_reduce(bytes(part), DataType::int32); });
      first.wait();
      outer->wait();
      shared[0] += part[0] == 4;
    } catch (const Error& error) {
      printf("rank %d was told: %s\n", rank, error.what());
    }
  }), 30s);
  if (std::ranges::count(statuses, 0) != 2) puts("a rank did not finish"), leave(2);
  printf("ranks with the right sum: %ld of 2\n", shared[0].load());
  leave(shared[0] != 2);
}
CPP
