#!/bin/bash
# Three ranks form a ring, with a group for each link. Each has one callback, of the receive from its predecessor, which starts
# the job's only sum. Another thread has merely asked to be notified of a stop message on the other link. The job fails.
# CONTROL=1 asks from the main thread.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
#include <future>
int main() {
  const auto members = loopback(3);
  const auto statuses = finish(start(3, [&](int rank) {
    GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    Group world(endpoint, {.rank = rank, .members = members, .timeout = 8s});
    const auto link = [&](int first) {
      GroupOptions options{.rank = rank != first, .members = {members[first], members[(first + 1) % 3]}};
      options.name = "link" + std::to_string(first);
      return options;
    };
    std::optional<Group> before, after;
    for (int first : {0, 1, 2}) {
      if (first == rank) after.emplace(endpoint, link(first));
      if ((first + 1) % 3 == rank) before.emplace(endpoint, link(first));
    }
    int sum[1] = {1}, input[1], stop[1], note[1] = {};
    std::promise<Operation> started;
    try {
      world.barrier().wait();
      before->receive(bytes(input), 0, 0).on_done({world}, [&] { started.set_value(world.all_reduce(bytes(sum), DataType::int32)); });
      std::async(control ? std::launch::deferred : std::launch::async, [&] { after->receive(bytes(stop), 1, 9).notify([] {}); }).get();
      sleep_for(300ms);
      after->send(bytes(note), 1, 0).wait();
      started.get_future().get().wait();
      printf("rank %d got %d\n", rank, sum[0]);
      world.barrier().wait();
    } catch (const Error& error) {
      printf("rank %d was told: %s\n", rank, error.what());
      ++shared[0];
    }
    leave(0);
  }), 30s);
  if (std::ranges::count(statuses, 0) != 3) puts("a rank did not finish"), leave(2);
  printf("ranks that failed: %ld of 3\n", shared[0].load());
  leave(shared[0] > 0);
}
CPP
