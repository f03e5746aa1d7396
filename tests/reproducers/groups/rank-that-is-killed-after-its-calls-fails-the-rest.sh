#!/bin/bash
# G7: "A rank whose operations succeeded can exit without failing others." Each of four ranks kills itself the moment that
# its last call returns, while a third of all UDP packets and a tenth of all TCP packets are lost. That call is a small sum,
# a large one or a message, and earlier ones have opened the lines for last words. CONTROL=1 loses no packet.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
command -v nft > /dev/null || { echo "this needs nft"; exit 2; }
cpp_job <<'CPP'
int main() {
  constexpr int kRanks = 4, kJobs = 30;
  for (int job = 0; job < kJobs; ++job) {
    auto members = loopback(kRanks);
    for (int rank = 0; rank < kRanks; ++rank) members[rank] = Address::ipv4(0x7f000001 + rank, 7000 + job);
    shared[0] = shared[1] = 0;
    const auto ranks = start(kRanks, [&](int rank) {
      GroupEndpointOptions options{{.listen = members[rank], .key = key}};
      options.settings.shared_memory = false;
      Group group(GroupEndpoint(options), {.rank = rank, .members = members, .timeout = 20s});
      std::vector<int32_t> numbers(job % 2 == 0 ? 10 : 100'000);
      const auto data = std::as_writable_bytes(std::span(numbers));
      const auto call = [&] {
        const bool sums = job % 3 != 0;
        std::ranges::fill(numbers, rank + 1);
        const Operation operation = sums            ? group.all_reduce(data, DataType::int32)
                                    : rank % 2 == 0 ? group.send(data, rank + 1, 0)
                                                    : group.receive(data, rank - 1, 0);
        operation.wait_for(25s);
        if (operation.error()) printf("rank %d: %s\n", rank, operation.error()->what());
        return operation.done() && !operation.error() && numbers.back() == (sums ? 10 : rank / 2 * 2 + 1);
      };
      for (int round = 0; round < 3; ++round, sleep_for(20ms)) call();
      for (++shared[0]; shared[1] == 0;) sleep_for(1ms);
      if (!call()) return;
      ++shared[2];
      raise(SIGKILL);
    });
    while (shared[0] < kRanks) sleep_for(10ms);
    if (system("nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }'") != 0) leave(2);
    if (!control && system("nft 'add rule ip t c meta l4proto udp numgen random mod 3 0 drop;"
                           "add rule ip t c meta l4proto tcp numgen random mod 10 0 drop'")) leave(2);
    shared[1] = 1;
    finish(ranks, 27s);
    if (system("nft delete table ip t") != 0) leave(2);
  }
  printf("last calls that succeeded: %ld of %d\n", shared[2].load(), kRanks * kJobs);
  leave(shared[2] != kRanks * kJobs);
}
CPP
