#!/bin/bash
# G9b: a rank that is only busy is never silent. One group of 1,024 ranks on one host with eight cores should join
# within 30 s. Cause: ranks that waited for a core were sent retries at fixed intervals. The control has 128 ranks.
. "$(dirname "$0")/../lib/cluster.sh"
cluster_job <<'J'
int main() {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  if (CPU_COUNT(&cores) < 8) cannot("this needs eight cores");
  for (int core = CPU_SETSIZE - 1; CPU_COUNT(&cores) > 8; --core) CPU_CLR(core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
  const int size = control ? 128 : 1024;
  const auto members = loopback(size);
  const long began = milliseconds();
  start(size, [&](int rank) {
    Group group(GroupEndpoint({{.listen = members[rank], .key = key, .local_processes = size}}),
                {.rank = rank, .members = members});
    group.barrier().wait();
    ++shared[0];
    pause();
  });
  within(45s, [&] { return shared[0] == size; });
  const long took = milliseconds() - began;
  verdict(took > 30'000, std::to_string(shared[0]) + " ranks passed a barrier in " + std::to_string(took) + " ms");
}
J
