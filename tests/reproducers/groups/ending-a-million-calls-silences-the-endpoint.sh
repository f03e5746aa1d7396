#!/bin/bash
# G9b: "a rank that is only busy is never silent". Z8: a group runs 1,024 collectives at once, and queues the rest.
# Three ranks share a group with a `silence` of 2 s. Ranks 0 and 2 also share another, in which rank 0 has queued three
# million small sums. Rank 2 closes that group. While rank 0 ends those calls it answers nothing, and the first group fails.
# Cause: the network thread ends all of a failed group's calls in one pass. The control queues a thousand sums.
. "$(dirname "$0")/../lib/cluster.sh"
cluster_job <<'J'
int main() {
  const int count = control ? 1000 : 3'000'000;
  auto &queued = shared[0], &ended = shared[1], &failed = shared[2], &longest = shared[3];
  const auto members = loopback(3);
  const auto ranks = start(3, [&](int rank) {
    const GroupEndpoint endpoint = endpoint_at(members[rank]);
    Group world(endpoint, {.rank = rank, .members = members, .silence = 2s});
    world.barrier().wait();
    if (rank != 1) {
      Group pair(endpoint, {.rank = rank / 2, .members = {members[0], members[2]}, .name = "pair"});
      pair.barrier().wait();
      std::vector<int> values(count);
      std::optional<Operation> last;
      for (int n = 0; rank == 0 && n < count; ++n) last = pair.all_reduce(bytes(values).subspan(4 * n, 4), DataType::int32);
      if (rank == 0) {
        sleep_for(1s);
        if (world.error()) cannot("the group failed too early");
        queued = milliseconds();
        last->wait_for(30s);
        longest = milliseconds() - queued;
        ended = 1;
      }
      within(50s, [&] { return queued > 0; });
    }
    if (!within(70s, [&] { return ended > 0; })) cannot("the calls did not end");
    try {
      world.barrier().wait();
    } catch (const Error& error) {
      if (failed++ == 0) puts(error.what());
    }
  });
  if (finish(ranks, 75s) != std::vector{0, 0, 0}) cannot("a rank did not end");
  verdict(failed > 0, std::to_string(failed) + " ranks lost the healthy group, and the calls took " +
                          std::to_string(longest) + " ms to end");
}
J
