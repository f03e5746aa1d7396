#!/bin/bash
# C3. A forked child that waits for an operation of its parent should get invalid_argument, and sleeps for ever.
# CONTROL=1 forks after the operation has ended.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/processes.sh"
run_cpp <<'CPP'
int main() {
  const auto members = loopback(2);
  auto& hung = shared_value();
  const bool ran = run_ranks(2, [&](int rank) {
    const GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    Group group(endpoint, {.rank = rank, .members = members, .timeout = 3s});
    if (rank == 1) sleep_for(500ms);
    const Operation barrier = group.barrier();
    if (control) barrier.wait();
    if (rank == 0) hung = !succeeds(spawn([&] { attempt([&] { barrier.wait(); }); }), 6s);
    barrier.wait();
  });
  if (!ran) cannot("a rank did not end");
  printf("the child's wait %s\n", hung ? "had not ended at twice the timeout" : "ended");
  return hung != 0;
}
CPP
