#!/bin/bash
# G6, G8. Two processes keep their endpoints, and retry a failed step in a new group with the default name. Rank 1 makes
# its new group while rank 0 still holds the failed one, in which a send had failed. That send is what rank 1 receives.
# Refusing the name would be as good as delivering the right message. CONTROL=1 gives the second group another name.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/processes.sh"
run_cpp <<'CPP'
int main() {
  const auto members = loopback(2);
  auto &sent = shared_value(), &received = shared_value();
  const bool ran = run_ranks(2, [&](int rank) {
    const GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    long value[] = {rank == 0 ? 111 : 0};
    {
      Group group(endpoint, {.rank = rank, .members = members});
      group.barrier().wait();
      if (rank == 0) {
        const Operation send = group.send(bytes_of(value), 1);
        sent = 1;
        if (attempt([&] { send.wait(); }) != "aborted") cannot("the first send did not fail");
        sleep_for(1s);  // It saves its state.
      } else {
        until([&] { return sent != 0; });
        sleep_for(200ms);
        group.abort("out of disk space");
      }
    }
    attempt([&] {
      Group group(endpoint, {.rank = rank, .members = members, .name = control ? "retry" : "world", .timeout = 4s});
      value[0] = rank == 0 ? 222 : 0;
      (rank == 0 ? group.send(bytes_of(value), 1) : group.receive(bytes_of(value), 0)).wait();
      if (rank == 1) received = value[0];
    });
  });
  if (!ran) cannot("a rank did not end");
  printf("the second group sent 222, and its receive gave %ld\n", received.load());
  return received == 111;
}
CPP
