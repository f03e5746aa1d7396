#!/bin/bash
# B3: "Every live job completes each burst within 1.5 times its equal-share time, plus the delay of one switch buffer."
# Twenty workers keep sending messages of 32 KiB to one server, by a group's plain `send`, through a link of 100 Mbit/s.
# Another job sends bursts of 1 MB through that link. They take many times their bound, and the link drops many packets.
# Cause: every message of up to 32 KiB is urgent, so each worker keeps 36 KiB in flight whatever is lost.
# The control's messages have four bytes more.
. "$(dirname "$0")/../lib/cluster.sh"
hosts 22
tc qdisc add dev to-h0 root tbf rate 100mbit burst 64kb limit 250kb || exit 2
cluster_job <<'J'
int main() {
  constexpr int kWorkers = 20, kInFlight = 16, kAlone = 6, kBursts = 8;
  constexpr long kBound = 84 * (kWorkers + 1) * 3 / 2 + 20;  // A burst takes 84 ms alone.
  const size_t size = control ? 32772 : 32768;
  auto &go = shared[0], &bursts = shared[1], &began = shared[2], &slowest = shared[3];
  const auto many = on_hosts(kWorkers + 1, 7000);
  start(kWorkers + 1, [&](int rank) {
    enter(rank);
    Group group(endpoint_at(many[rank]), {.rank = rank, .members = many});
    group.barrier().wait();
    within(30s, [&] { return go > 0; });
    const int count = kInFlight * (rank == 0 ? kWorkers : 1);
    for (std::vector<std::byte> data(size * count);;) {
      std::vector<Operation> calls;
      for (int n = 0; n < count; ++n) {
        const Output block = std::span(data).subspan(n * size, size);
        calls.push_back(rank == 0 ? group.receive(block, 1 + n % kWorkers) : group.send(block, 0));
      }
      for (const Operation& call : calls) call.wait();
    }
  });
  const std::vector pair{on_hosts(1, 8000)[0], on_hosts(kWorkers + 2, 8000).back()};
  start(2, [&](int rank) {
    enter(rank * (kWorkers + 1));
    Group group(endpoint_at(pair[rank]), {.rank = rank, .members = pair});
    std::vector<std::byte> data(1'000'000);
    for (int step = 0; step < kAlone + kBursts; ++step) {
      if (step == kAlone) go = 1, sleep_for(1s);
      sleep_for(300ms);
      group.barrier().wait();
      if (rank == 1) began = milliseconds();
      (rank == 0 ? group.receive(data, 1) : group.send(data, 0)).wait();
      if (rank == 0) continue;
      const long took = milliseconds() - began.exchange(0);
      printf("burst %d took %ld ms\n", step, took), fflush(stdout);
      slowest = std::max(slowest.load(), took);
      ++bursts;
    }
  });
  within(45s, [&] { return bursts == kAlone + kBursts || slowest > 4 * kBound; });
  if (go == 0) cannot("the first bursts did not end");
  const long since = began, worst = std::max(slowest.load(), since > 0 ? milliseconds() - since : 0);
  verdict(worst > kBound, "the slowest burst took " + std::to_string(worst) + " ms, and the bound is " +
                              std::to_string(kBound) + " ms");
}
J
