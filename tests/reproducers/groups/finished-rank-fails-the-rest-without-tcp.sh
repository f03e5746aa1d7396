#!/bin/bash
# G7 and N1: a rank whose operations succeeded can exit, and only UDP is needed. The firewall passes UDP and ICMP, as
# release 0.2's manual asks, and no TCP. Rank 2 finishes and exits without closing its group. Ranks 0 and 1 need only
# each other. With no witness, the exit is a silence, which fails the group after `silence`. CONTROL=1 lets TCP pass.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
command -v nft > /dev/null || { echo "this needs nft"; exit 2; }
nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }' || exit 2
[ "${CONTROL:-}" = 1 ] || nft add rule ip t c meta l4proto tcp drop || exit 2
cpp_job <<'CPP'
int main() {
  const auto members = loopback(3);
  finish(start(3, [&](int rank) {
    Group group(GroupEndpoint({{.listen = members[rank], .key = key}}), {.rank = rank, .members = members, .silence = 4s});
    long value[1] = {};
    try {
      group.barrier().wait();
      if (rank == 2) exit(0);
      for (int step = 0; step < 80; ++step, sleep_for(100ms))
        (rank == 0 ? group.send(bytes(value), 1) : group.receive(bytes(value), 0)).wait();
      ++shared[0];
    } catch (const Error& error) {
      printf("rank %d: %s\n", rank, error.what());
    }
  }), 20s);
  printf("ranks that ended well: %ld of 2\n", shared[0].load());
  leave(shared[0] != 2);
}
CPP
