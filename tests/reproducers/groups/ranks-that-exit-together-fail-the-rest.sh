#!/bin/bash
# G7: "A rank whose operations succeeded can exit without failing others." No fault, and TCP passes. Eight ranks exchange
# blocks. Six of them then call exit(0), and ranks 0 and 6 go on with each other. All that hold a witness of rank 3 have
# gone with it, so nobody proves its end, and the idle stream to it fails the group after `silence`.
# With CONTROL=1, rank 3 exits 2 s before the others.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
int main() {
  constexpr int kRanks = 8;
  const auto members = loopback(kRanks);
  finish(start(kRanks, [&](int rank) {
    Group group(GroupEndpoint({{.listen = members[rank], .key = key}}), {.rank = rank, .members = members, .silence = 4s});
    long from[kRanks] = {}, to[kRanks], value[1] = {};
    try {
      group.all_to_all(split_evenly(Input(bytes(from)), kRanks), split_evenly(bytes(to), kRanks)).wait();
      if (rank != 0 && rank != 6) sleep_for(control && rank != 3 ? 2s : 0s), exit(0);
      for (int step = 0; step < 150; ++step, sleep_for(100ms))
        (rank == 0 ? group.send(bytes(value), 6) : group.receive(bytes(value), 0)).wait();
      ++shared[0];
    } catch (const Error& error) {
      printf("rank %d: %s\n", rank, error.what());
    }
  }), 30s);
  printf("ranks that ended well: %ld of 2\n", shared[0].load());
  leave(shared[0] != 2);
}
CPP
