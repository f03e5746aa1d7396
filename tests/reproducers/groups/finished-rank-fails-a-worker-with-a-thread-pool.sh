#!/bin/bash
# G7: "A rank whose operations succeeded can exit without failing others." No fault. Rank 0 collects one result from each
# worker, from any source. Rank 2 sends its result and calls exit(0). Rank 1 listens for "stop" with on_done, and computes
# for 20 s without a pause, by handing small tasks to a second thread. The group fails.
# With CONTROL=1, rank 2 closes its group before it exits.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
#include <condition_variable>
void compute(long end) {
  std::mutex mutex;
  std::condition_variable changed;
  int turn = 0;
  const auto work = [&](int own) {
    for (bool is_last = false; !is_last;) {
      std::unique_lock lock(mutex);
      changed.wait(lock, [&] { return turn % 2 == own || turn < 0; });
      for (const auto done = std::chrono::steady_clock::now() + 50us; std::chrono::steady_clock::now() < done;) {}
      is_last = milliseconds() >= end;
      turn = is_last ? -1 : turn + 1;
      lock.unlock();
      changed.notify_one();
    }
  };
  const std::jthread pool(work, 1);
  work(0);
}

int main() {
  const auto members = loopback(3);
  finish(start(3, [&](int rank) {
    Group group(GroupEndpoint({{.listen = members[rank], .key = key}}), {.rank = rank, .members = members});
    long result[1] = {rank}, stop[1];
    const long began = milliseconds();
    try {
      group.barrier().wait();
      if (rank == 0) {
        for (int worker = 1; worker < 3; ++worker) group.receive(bytes(result)).wait(), ++shared[0];
        return;
      }
      if (rank == 1) group.receive(bytes(stop), 0, 9).on_done([] {}), compute(began + 20'000);
      group.send(bytes(result), 0).wait();
      if (!control) exit(0);
    } catch (const Error& error) {
      printf("rank %d after %ld ms: %s\n", rank, milliseconds() - began, error.what());
    }
  }), 40s);
  printf("results collected: %ld of 2\n", shared[0].load());
  leave(shared[0] != 2);
}
CPP
