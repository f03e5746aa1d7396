#!/bin/bash
# G9: a death shows within 2 s if TCP passes. A firewall rejects TCP only while the ranks join, and for a second more.
# Witness::watch() dials a peer once in an endpoint's life, so a kill, later and in a new group, takes `silence` to show.
# CONTROL=1 rejects nothing.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
command -v nft > /dev/null || { echo "this needs nft"; exit 2; }
nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }' || exit 2
[ "${CONTROL:-}" = 1 ] || nft add rule ip t c meta l4proto tcp reject || exit 2
cpp_job <<'CPP'
int main() {
  const auto members = loopback(2);
  const auto ranks = start(2, [&](int rank) {
    const GroupEndpoint endpoint({{.listen = members[rank], .key = key}});
    Group(endpoint, {.rank = rank, .members = members}).barrier().wait();
    for (++shared[0]; shared[1] == 0;) sleep_for(10ms);
    Group group(endpoint, {.rank = rank, .members = members, .name = "second"});
    group.barrier().wait();
    ++shared[0];
    if (rank == 1) sleep_for(60s);
    group.barrier().wait_for(60s);
    shared[2] = milliseconds();
  });
  while (shared[0] < 2) sleep_for(10ms);
  sleep_for(1s);
  if (system("nft delete table ip t") != 0) leave(2);
  sleep_for(3s);
  for (shared[1] = 1; shared[0] < 4;) sleep_for(10ms);
  sleep_for(3s);
  kill(ranks[1], SIGKILL);
  const long killed = milliseconds();
  finish(ranks, 12s);
  printf("the death showed after %ld ms (-1: not in 12 s)\n", shared[2] == 0 ? -1 : shared[2] - killed);
  leave(shared[2] == 0 || shared[2] - killed > 4000);
}
CPP
