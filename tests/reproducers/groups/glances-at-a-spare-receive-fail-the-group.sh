#!/bin/bash
# G12: "Sends and receives time out only while waited for." No fault. Two ranks train on one group, and look once a
# second, with done(), at a spare "stop" receive on another. AttentionMeter::poll() counts the whole time between two
# looks as waiting, however busy the rank was, so the spare's group fails after `timeout` (5 min by default).
# Release 0.2 passes. With CONTROL=1, they do not look.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(2);
  finish(start(2, [&](int rank) {
    const GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    Group world(endpoint, {.rank = rank, .members = members, .timeout = 4s});
    Group data(endpoint, {.rank = rank, .members = members, .name = "data", .timeout = 4s});
    long stop[1];
    float gradients[1000] = {};
    try {
      const Operation stopped = world.receive(bytes(stop), 1 - rank, 9);
      for (int step = 0; step < 80; ++step) {
        sleep_for(100ms);
        data.all_reduce(bytes(gradients), DataType::float32).wait();
        if (!control && step % 10 == 0) stopped.done();
      }
      world.barrier().wait();
      ++shared[0];
    } catch (const Error& error) {
      printf("rank %d: %s\n", rank, error.what());
    }
  }), 20s);
  printf("ranks that ended well: %ld of 2\n", shared[0].load());
  leave(shared[0] != 2);
}
CPP
