#!/bin/bash
# G2b: a rank takes at most 64 MiB of scratch memory for a call. 24 ranks gather 16 MB each over UDP, and the root is 2 s late
# for the second call. It buffers all that they send meanwhile. In the control it is on time.
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'J'
#include <sys/resource.h>
long peak_megabytes() {
  rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss / 1000;
}
int main() {
  constexpr int kRanks = 24;
  const auto members = loopback(kRanks);
  const auto statuses = finish(start(kRanks, [&](int rank) {
    GroupEndpointOptions options{{.listen = members[rank], .key = key, .local_processes = kRanks}};
    options.settings.shared_memory = false;
    Group group(GroupEndpoint(options), {.rank = rank, .members = members});
    std::vector<int> own(4'000'000, rank), all(rank == 0 ? kRanks * own.size() : 0, -1);
    const long before = peak_megabytes();
    for (const bool is_late : {false, !control}) {
      if (is_late && rank == 0) sleep_for(2s);
      group.gather(bytes(own), split_evenly(bytes(all), kRanks), 0).wait();
    }
    if (rank == 0) shared[0] = peak_megabytes() - before;
  }), 75s);
  if (std::ranges::count(statuses, 0) != kRanks) return puts("a rank did not finish"), 2;
  printf("the root took %ld MB beyond its buffers\n", shared[0].load());
  return shared[0] > 200;
}
J
