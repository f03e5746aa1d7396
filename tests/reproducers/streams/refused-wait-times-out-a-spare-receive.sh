#!/bin/bash
# G12, C7. A callback calls wait() on a receive that nobody else waits for. The call is refused with invalid_argument,
# which should change nothing. But the receive now counts as waited for, and fails the group at the timeout.
# CONTROL=1 leaves that call out.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/processes.sh"
run_cpp <<'CPP'
int main() {
  const auto members = loopback(2);
  auto& failures = shared_value();
  const bool ran = run_ranks(2, [&](int rank) {
    const GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    long value[] = {7};
    Group group(endpoint, {.rank = rank, .members = members, .timeout = 3s});
    std::optional<Operation> spare;
    if (rank == 0) spare = group.receive(bytes_of(value), 1);
    if (rank == 1) sleep_for(300ms);
    const Operation barrier = group.barrier();
    if (spare && !control) barrier.on_done([spare] { attempt([&] { spare->wait(1ms); }); });
    barrier.wait();
    sleep_for(5s);
    failures += attempt([&] { (spare ? *spare : group.send(bytes_of(value), 0)).wait(); }) != "ok";
  });
  if (!ran) cannot("a rank did not end");
  printf("ranks that failed: %ld of 2\n", failures.load());
  return failures > 0;
}
CPP
