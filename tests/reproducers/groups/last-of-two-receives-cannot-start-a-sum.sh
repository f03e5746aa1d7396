#!/bin/bash
# Three ranks run the same program. Each receives from both neighbours, and the `on_done` of whichever receive ends last starts the
# step's only collective. The order of collectives is thus the same everywhere, and release 0.4 sums rightly. Now the group fails as
# soon as two ranks' messages arrive in different orders. CONTROL=1 starts the sum from the main thread.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  const auto members = loopback(3);
  const auto statuses = finish(start(3, [&](int rank) {
    GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    Group group(endpoint, {.rank = rank, .members = members, .timeout = 8s});
    int step = 0;
    const auto fail = [&](const char* cause) { printf("rank %d in step %d: %s\n", rank, step, cause), ++shared[0], leave(0); };
    for (; step < 100; ++step) {
      int sum[1] = {1}, halos[2][1], own[1] = {};
      std::atomic<int> missing = 2, has_ended = 0;
      const auto start_sum = [&] {
        try {
          const Operation operation = group.all_reduce(bytes(sum), DataType::int32);
          operation.notify([&, operation] { operation.error() ? fail(operation.error()->what()) : void(has_ended = 1); });
        } catch (const Error& error) {
          fail(error.what());
        }
      };
      try {
        for (int side : {0, 1}) {
          group.receive(bytes(halos[side]), (rank + 1 + side) % 3, 0).on_done({group}, [&] {
            if (--missing == 0 && !control) start_sum();
          });
        }
        for (int side : {0, 1}) group.send(bytes(own), (rank + 1 + side) % 3, 0).wait();
      } catch (const Error& error) {
        fail(error.what());
      }
      while (missing > 0) sleep_for(1ms);
      if (control) start_sum();
      while (!has_ended) sleep_for(1ms);
      if (sum[0] != 3) fail("the sum is wrong");
    }
  }), 30s);
  if (std::ranges::count(statuses, 0) != 3 && shared[0] == 0) puts("a rank did not finish"), leave(2);
  printf("ranks that failed: %ld of 3\n", shared[0].load());
  leave(shared[0] > 0);
}
CPP
