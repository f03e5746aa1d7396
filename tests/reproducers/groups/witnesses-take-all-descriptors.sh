#!/bin/bash
# N4 and G14: an endpoint leaves half of the descriptors to its program, and keeps TCP connections with "a few" peers.
# A server with the usual limit of 1,024 descriptors makes a group of two with each of 600 workers in turn, and closes
# it. The witness keeps up to two connections with every peer that it ever had, for as long as that peer lives, so the
# server can soon open no file. CONTROL=1 sets `trust_closed_ports` to false.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
#include <fcntl.h>
#include <sys/resource.h>
int main() {
  constexpr int kHosts = 12, kWorkersOnHost = 50;
  const auto all = loopback(1 + kHosts * kWorkersOnHost);
  const auto open_endpoint = [&](int index) {
    GroupEndpointOptions options{{.listen = all[index], .key = key, .lanes = 1}};
    options.settings.shared_memory = false;
    return GroupEndpoint(options);
  };
  const auto meet = [&](const GroupEndpoint& endpoint, int rank, int worker) {
    Group group(endpoint, {.rank = rank, .members = {all[0], all[worker]}, .name = std::to_string(worker),
                           .timeout = 10s, .trust_closed_ports = !control});
    group.barrier().wait_for(10s);
  };
  start(kHosts, [&](int host) {
    std::vector<GroupEndpoint> workers;
    for (int worker = 1 + host * kWorkersOnHost; workers.size() < kWorkersOnHost; ++worker) {
      workers.push_back(open_endpoint(worker));
      while (shared[0] < worker) sleep_for(2ms);
      meet(workers.back(), 1, worker);
    }
    pause();
  });
  const rlimit limit{1024, 1024};
  if (setrlimit(RLIMIT_NOFILE, &limit) != 0) leave(2);
  const GroupEndpoint server = open_endpoint(0);
  int left = 0;
  while (++shared[0] < std::ssize(all)) {
    meet(server, 0, shared[0]);
    left = 0;
    for (int number = 0; number < 1024; ++number) left += fcntl(number, F_GETFD) < 0;
    if (left == 0) break;
  }
  printf("with no group open after %ld workers, the server has %d of 1024 descriptors left\n",
         std::min(shared[0].load(), std::ssize(all) - 1), left);
  leave(left < 256);
}
CPP
