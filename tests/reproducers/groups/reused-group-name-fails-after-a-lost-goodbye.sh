#!/bin/bash
# G7, G10. Three processes make a group with the default name for each step, and 10% of packets are lost. If the end of
# a closed group's stream is lost, the peer's old group takes the next group's offer for a restart, and refuses it. The
# healthy job fails with `peer_restarted`. Refusing the name would be as good as success. CONTROL=1 numbers the groups.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }' || exit 2
nft 'add rule ip t c meta l4proto udp numgen random mod 100 < 10 drop' || exit 2
cpp_job <<'CPP'
int main() {
  constexpr int kRanks = 3;
  const auto members = loopback(kRanks);
  const long end = milliseconds() + 25'000;
  finish(start(kRanks, [&](int rank) {
    GroupEndpointOptions options{{.listen = members[rank], .key = key}};
    options.settings.shared_memory = false;
    const GroupEndpoint endpoint(options);
    try {
      for (int step = 0; shared[1] == 0; ++step) {
        const std::string name = control ? std::to_string(step) : "world";
        Group group(endpoint, {.rank = rank, .members = members, .name = name, .timeout = 8s});
        int is_over[1] = {milliseconds() > end};
        group.all_reduce(bytes(is_over), DataType::int32).wait();
        if (is_over[0] != 0) return;
        shared[0] = step;
      }
    } catch (const Error& error) {
      if (error.code() != ErrorCode::invalid_argument) printf("rank %d: %s\n", rank, error.what()), ++shared[1];
    }
  }), 40s);
  printf("ranks that failed: %ld, after %ld steps\n", shared[1].load(), shared[0].load());
  leave(shared[1] > 0);
}
CPP
