#!/bin/bash
# B2 and G8: a failure is visible. A program learns that an operation has ended from on_done, which wakes its main
# thread, and then reads Operation::error() and source(), as release 0.2 allows. These answer only once the callback has
# returned, and until then say "no error" and -1 to other threads. So a failed all-reduce looks successful, and a
# message comes from rank -1. The callback does nothing but wake the thread. CONTROL=1 also calls wait_for() first.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
#include <future>
void await(const Operation& operation) {
  const auto ended = std::make_shared<std::promise<void>>();
  auto future = ended->get_future();
  operation.on_done([ended] { ended->set_value(); });
  future.wait();
  if (control) operation.wait_for(10s);
}
int main() {
  constexpr int kRounds = 400;
  const auto members = loopback(2);
  const auto statuses = finish(start(2, [&](int rank) {
    const GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    for (int round = 0; round < kRounds; ++round) {
      Group group(endpoint, {.rank = rank, .members = members, .name = std::to_string(round)});
      int value[1] = {1};
      group.barrier().wait();
      if (rank == 1) {
        sleep_for(2ms), group.send(bytes(value), 0).wait();
        sleep_for(5ms), group.abort("bad input");  // It never calls the all-reduce.
        continue;
      }
      const Operation message = group.receive(bytes(value));
      await(message);
      shared[0] += !message.error() && message.source() != 1;
      const Operation sum = group.all_reduce(bytes(value), DataType::int32);
      await(sum);
      shared[1] += !sum.error();
    }
  }), 50s);
  if (std::ranges::count(statuses, 0) != 2) puts("a rank did not finish"), leave(2);
  printf("of %d rounds: failed all-reduces with no error %ld, messages with a wrong source %ld\n", kRounds,
         shared[1].load(), shared[0].load());
  leave(shared[0] + shared[1] > 0);
}
CPP
