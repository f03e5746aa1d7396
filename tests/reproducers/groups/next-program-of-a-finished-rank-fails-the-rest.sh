#!/bin/bash
# G7: "A rank whose operations succeeded can exit without failing others." No fault. Each host runs `stage1; stage2`, on
# one port, with a group name for each stage. Rank 2 has finished stage 1 and calls exit(0), while ranks 0 and 1 still
# exchange messages. When its stage 2 greets them, their streams of stage 1 fail with `peer_restarted`, and Membership
# fails that group, although nothing needs rank 2. With CONTROL=1, stage 2 has other ports.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
cpp_job <<'CPP'
void run_stage(int stage, int rank, const std::vector<Address>& members) {
  Group group(GroupEndpoint({{.listen = members[rank], .key = key}}),
              {.rank = rank, .members = members, .name = "stage" + std::to_string(stage), .timeout = 10s});
  long value[1] = {};
  try {
    group.barrier().wait();
    for (int step = 0; stage == 1 && rank < 2 && step < 30; ++step, sleep_for(100ms))
      (rank == 0 ? group.send(bytes(value), 1) : group.receive(bytes(value), 0)).wait();
    ++shared[0];
  } catch (const Error& error) {
    printf("stage %d, rank %d: %s\n", stage, rank, error.what());
  }
  if (rank == 2) exit(0);
}
int main() {
  const auto first = loopback(3), second = control ? loopback(3) : first;
  finish(start(3, [&](int rank) {
    for (const int stage : {1, 2}) finish(start(1, [&](int) { run_stage(stage, rank, stage == 1 ? first : second); }), 15s);
  }), 35s);
  printf("stages that ended well: %ld of 6\n", shared[0].load());
  leave(shared[0] != 6);
}
CPP
