#!/bin/bash
# Z4: an endpoint shares memory with 64 local peers and uses UDP beyond that. N4c: it leaves the program descriptors.
# 256 ranks share one host and gather four bytes each at rank 0, whose program holds 700 of the usual 1,024 descriptors.
# Rank 0 takes a shared memory link from every rank, and its program can then open no file.
# Cause: only the links that an endpoint makes are counted, and neither kind looks at the descriptors that are left.
# The control turns shared memory off.
. "$(dirname "$0")/../lib/cluster.sh"
cluster_job <<'J'
#include <sys/resource.h>
int main() {
  constexpr int kRanks = 256, kLimit = 1024;
  const auto members = loopback(kRanks);
  const rlimit limit{kLimit, kLimit};
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) cannot("the limit");
  const auto ranks = start(kRanks, [&](int rank) {
    for (int held = 0; rank == 0 && held < 700; ++held) open("/dev/null", O_RDONLY);
    GroupEndpointOptions options{{.listen = members[rank], .key = key, .local_processes = kRanks}};
    options.settings.shared_memory = !control;
    Group group(GroupEndpoint(options), {.rank = rank, .members = members});
    std::vector<int> own{rank}, all(kRanks);
    group.gather(bytes(own), split_evenly(bytes(all), kRanks), 0).wait();
    group.barrier().wait();
    if (rank != 0) pause();
    for (int number = 0; number < kLimit; ++number) shared[0] += fcntl(number, F_GETFD) < 0;
  });
  if (finish({ranks[0]}, 70s)[0] != 0) cannot("the gather did not end");
  verdict(shared[0] < 64, "rank 0 has " + std::to_string(shared[0]) + " of its program's 321 free descriptors left");
}
J
