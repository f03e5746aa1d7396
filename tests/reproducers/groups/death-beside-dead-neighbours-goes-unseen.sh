#!/bin/bash
# G9: a dead rank shows within 2 s to those that need it. Rank 0 serves five workers, which are all killed at once. Only
# the ranks a power of two away hold a witness of a rank, and rank 3's are all dead. So rank 0's receive from rank 3
# fails only after `silence`, and one from any source after `silence` or `timeout`.
# CONTROL=1 kills the workers a second apart.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  constexpr int kRanks = 6;
  bool is_late = false;
  for (const int source : {3, Group::kAnySource}) {
    const auto members = loopback(kRanks);
    shared[0] = shared[1] = 0;
    const auto ranks = start(kRanks, [&](int rank) {
      Group group(GroupEndpoint({{.listen = members[rank], .key = key}}), {.rank = rank, .members = members});
      long value[1] = {};
      if (rank != 0) return group.send(bytes(value), 0).wait(), sleep_for(60s);
      for (int worker = 1; worker < kRanks; ++worker) group.receive(bytes(value), worker).wait();
      shared[0] = 1;
      const Operation next = group.receive(bytes(value), source);
      next.wait_for(60s);
      shared[1] = milliseconds();
      if (next.error()) puts(next.error()->what());
    });
    while (shared[0] == 0) sleep_for(10ms);
    sleep_for(1s);
    for (const int worker : {1, 2, 4, 5, 3}) sleep_for(control ? 1s : 0s), kill(ranks[worker], SIGKILL);
    const long killed = milliseconds();
    finish(ranks, 12s);
    printf("the receive from %s ended %ld ms after the kill (-1: not in 12 s)\n", source < 0 ? "any source" : "rank 3",
           shared[1] == 0 ? -1 : shared[1] - killed);
    is_late |= shared[1] == 0 || shared[1] - killed > 4000;
  }
  leave(is_late);
}
CPP
