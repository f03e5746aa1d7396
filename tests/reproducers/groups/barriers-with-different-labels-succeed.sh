#!/bin/bash
# One of four ranks gives its barrier another label. That should fail on every rank, but under 10% loss some ranks'
# barriers succeed. CONTROL=1 makes the same mistake with an empty broadcast.
. "$(dirname "$0")/../lib/harness.sh"
cat > ranks.cpp <<'J'
#include <sys/wait.h>
#include <taketurns/group.h>
#include <unistd.h>

#include <cstdio>
using namespace taketurns;

void play(int rank, const Key& key, bool is_control) {
  std::vector<Address> members;
  for (int each = 0; each < 4; ++each) members.push_back(Address::resolve("127.0.0.1:2700" + std::to_string(each)));
  GroupEndpointOptions options{{.listen = members[rank], .key = key}};
  options.settings.shared_memory = false;
  const GroupEndpoint endpoint(options);
  for (int round = 0; round < 200; ++round) {
    Group group(endpoint, {.rank = rank, .members = members, .name = std::to_string(round)});
    try {
      group.barrier().wait();
      if (rank == round % 4) group.set_label("another");
      (is_control ? group.broadcast({}, 0) : group.barrier()).wait();
      std::puts("succeeded");
    } catch (const Error&) {
      std::puts("failed");
    }
    std::fflush(stdout);
  }
}

int main(int count, char**) {
  const Key key = Key::generate();
  for (int rank = 0; rank < 4; ++rank) {
    if (fork() == 0) return play(rank, key, count > 1), 0;
  }
  while (wait(nullptr) > 0) continue;
}
J
compile ranks ranks.cpp
nft "add table ip loss; add chain ip loss in { type filter hook prerouting priority 0; };
  add rule ip loss in meta l4proto udp numgen random mod 100 < 10 drop" || exit 2
./ranks ${CONTROL:+control} >> outcomes
[ "$(wc -l < outcomes)" = 800 ] || exit 2
wrong=$(grep -c succeeded outcomes)
echo "$wrong of 800 calls succeeded although the ranks' labels differed"
[ "$wrong" = 0 ]
