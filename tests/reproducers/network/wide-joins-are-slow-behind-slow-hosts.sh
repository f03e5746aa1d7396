#!/bin/bash
# B7: jobs that are launched together must not stall. Six jobs of 50 ranks start together, each with one rank on every
# host. Three hosts pass 1,000 packets a second each way. The joins need about 4,000 at each, and should take under 15 s.
# Cause: retries that did not back off, and a plain TCP dial beside every slow signed one. The control has no slow host.
. "$(dirname "$0")/../lib/cluster.sh"
hosts 50
for n in 15 30 41; do
  limit=(root stab overhead 200000 tbf rate 1600mbit burst 6400000 limit 200000000)
  [ "$CONTROL" = 1 ] || { tc qdisc add dev to-h$n "${limit[@]}" && tc -n h$n qdisc add dev eth0 "${limit[@]}"; } || exit 2
done
cluster_job <<'J'
int main() {
  constexpr int kHosts = 50, kJobs = 6;
  const long began = milliseconds();
  for (int job = 0; job < kJobs; ++job) {
    start(kHosts, [&](int rank) {
      enter(rank);
      const auto members = on_hosts(kHosts, 7000 + job);
      Group group(endpoint_at(members[rank]), {.rank = rank, .members = members});
      group.barrier().wait();
      ++shared[0];
      pause();
    });
  }
  within(40s, [] { return shared[0] == kHosts * kJobs; });
  const long took = milliseconds() - began;
  verdict(took > 15'000, std::to_string(shared[0]) + " of 300 ranks passed a barrier in " + std::to_string(took) + " ms");
}
J
