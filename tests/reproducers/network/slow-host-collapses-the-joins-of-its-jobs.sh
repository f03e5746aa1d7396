#!/bin/bash
# G9b: "a rank that is only busy is never silent". B7: jobs that are launched together must not stall.
# Eight jobs of 16 ranks start together with default settings, each with one rank on every host. One host takes in
# 1,000 packets a second, behind a queue of 1,000. The eight joins and barriers need under three seconds of that. Yet the
# jobs offer that host ten times its rate for as long as they run, and most have not passed their first barrier
# after 30 s.
# Cause: notes, Hellos, probes and stream requests are each repeated every 20 to 80 ms, whatever the round trip is.
# In the control that host takes in 100,000 packets a second.
. "$(dirname "$0")/../lib/cluster.sh"
hosts 16
cluster_job <<'J'
int main() {
  constexpr int kHosts = 16, kJobs = 8;
  limit_packets(15, control ? 100'000 : 1000, 1000);
  const long began = milliseconds();
  const auto passed = [=] { return std::count(shared, shared + kJobs, +kHosts); };
  for (int job = 0; job < kJobs; ++job) {
    start(kHosts, [&](int rank) {
      enter(rank);
      const auto members = on_hosts(kHosts, 7000 + job);
      Group group(endpoint_at(members[rank]), {.rank = rank, .members = members});
      try {
        group.barrier().wait();
        ++shared[job];
      } catch (const Error& error) {
        if (shared[kJobs]++ == 0) printf("job %d: %s\n", job, error.what()), fflush(stdout);
      }
      pause();
    });
  }
  within(30s, [&] { return passed() == kJobs || shared[kJobs] > 0; });
  const long took = milliseconds() - began;
  verdict(passed() < kJobs, std::to_string(passed()) + " of 8 jobs passed their first barrier in " +
                                std::to_string(took) + " ms, and the slow host was offered " +
                                std::to_string(packets_toward(15)) + " packets");
}
J
