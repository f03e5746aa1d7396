#!/bin/bash
# G7: "A rank whose operations succeeded can exit without failing others." Four ranks end with a barrier, and rank 1's
# packets to rank 0 are lost for 0.3 s. One lost packet is enough. A barrier sends its tokens without waiting for its
# signatures, and waits only for the tokens' acknowledgements. Rank 1 sends rank 0 a signature but no token, so it
# succeeds and goes with that undelivered. Rank 0's EagerExchange::finish() needs it, and waits for the whole timeout
# (5 min by default). It then succeeds if the others destroyed their groups, and fails if they just exited.
# CONTROL=1 loses no packet.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
command -v nft > /dev/null || { echo "this needs nft"; exit 2; }
cpp_job <<'CPP'
int main() {
  constexpr int kRanks = 4;
  bool is_faulty = false;
  for (const bool destroys : {true, false}) {
    auto members = loopback(kRanks);
    for (int rank = 0; rank < kRanks; ++rank) members[rank] = Address::ipv4(0x7f000001 + rank, members[rank].port);
    shared[0] = shared[1] = shared[2] = shared[3] = 0;
    const auto ranks = start(kRanks, [&](int rank) {
      GroupEndpointOptions options{{.listen = members[rank], .key = key}};
      options.settings.shared_memory = false;
      Group group(GroupEndpoint(options), {.rank = rank, .members = members, .timeout = 12s});
      group.barrier().wait();
      for (++shared[0]; shared[1] == 0;) sleep_for(1ms);
      const Operation last = group.barrier();
      last.wait_for(20s);
      if (rank == 0) shared[2] = milliseconds() - shared[1];
      if (!last.done() || last.error()) ++shared[3];
      if (last.error()) printf("rank %d: %s\n", rank, last.error()->what());
      if (!destroys) exit(0);
    });
    while (shared[0] < kRanks) sleep_for(10ms);
    sleep_for(200ms);
    if (system("nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }'") != 0) leave(2);
    if (!control && system("nft add rule ip t c ip saddr 127.0.0.2 ip daddr 127.0.0.1 meta l4proto udp drop")) leave(2);
    shared[1] = milliseconds();
    sleep_for(300ms);
    if (system("nft delete table ip t") != 0) leave(2);
    finish(ranks, 22s);
    printf("the others %s: rank 0's barrier took %ld ms, and failed on %ld ranks\n",
           destroys ? "destroy their groups" : "call exit(0)", shared[2].load(), shared[3].load());
    is_faulty |= shared[2] > 5000 || shared[3] > 0;
  }
  leave(is_faulty);
}
CPP
