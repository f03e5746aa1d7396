#!/bin/bash
# S9: "Data moves again within 250 ms after a cut is repaired." B7: jobs must not stall everyone else's.
# Twelve jobs of 16 ranks each make a barrier every two seconds, with one rank on every host. One host takes in 1,500
# packets a second, behind a short queue, and the jobs use about half of that. Its link is cut for two seconds. From
# then on the jobs offer it many times its rate for as long as they run, and barriers that took milliseconds take seconds.
# Cause: an unanswered flow sends Hellos, path probes, notes and trials of its DSCP at fixed rates, the answers to those
# are further packets, and no loss slows any of them. The control has no cut.
. "$(dirname "$0")/../lib/cluster.sh"
hosts 16
cluster_job <<'J'
int main() {
  constexpr int kHosts = 16, kJobs = 12;
  auto &joined = shared[0], &failed = shared[1], &calls = shared[2], &waited = shared[3];
  for (int job = 0; job < kJobs; ++job) {
    start(kHosts, [&](int rank) {
      enter(rank);
      const auto members = on_hosts(kHosts, 7000 + job);
      Group group(endpoint_at(members[rank]), {.rank = rank, .members = members});
      try {
        group.barrier().wait();
        ++joined;
        for (;;) {
          sleep_for(1ms * (2000 - (milliseconds() + job * 2000 / kJobs) % 2000));
          const long began = milliseconds();
          group.barrier().wait();
          if (rank == 0) ++calls, waited += milliseconds() - began;
        }
      } catch (const Error& error) {
        if (failed++ == 0) printf("job %d: %s\n", job, error.what());
      }
    });
    if (!within(10s, [&] { return joined == kHosts * (job + 1); })) cannot("a job did not join");
  }
  sleep_for(3s);
  limit_packets(15, 1500, 100);
  const auto watch = [&](const char* when, int seconds) {
    const long before = packets_toward(15);
    calls = waited = 0;
    sleep_for(1s * seconds);
    const long rate = (packets_toward(15) - before) / seconds;
    printf("%s: %ld packets a second toward the host, %ld barriers of %ld ms on average\n", when, rate, calls.load(),
           waited / std::max(1L, calls.load()));
    return rate;
  };
  if (watch("before the cut", 4) > 1200) cannot("the jobs need too much of the limit");
  if (!control && system("nft 'add table ip t; add chain ip t c { type filter hook forward priority 0; };"
                         "add rule ip t c oifname to-h15 drop; add rule ip t c iifname to-h15 drop' &&"
                         "sleep 2 && nft delete table ip t") != 0) {
    cannot("the cut");
  }
  sleep_for(20s);
  const long rate = watch("20 s after it", 8);
  verdict(failed > 0 || rate > 3000, std::to_string(rate) + " packets a second, against a limit of 1,500");
}
J
