#!/bin/bash
# G9, G13 and S9: a cut far shorter than `silence` fails no group. 48 ranks make their first all_to_all during a cut of
# 2 s. The ranks then flood an `unreached` notice for every pair, and make each pair neighbours, so every notice crosses
# every pair. is_fresh() walks all recent notices for each copy, and floods a copy again once it is a second late. The
# network threads do nothing else, until the group fails. Ranks that are only short of cores can start the same storm
# with no cut. CONTROL=1 leaves the cut out.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ranks.sh"
command -v nft > /dev/null || { echo "this needs nft"; exit 2; }
cpp_job <<'CPP'
int main() {
  constexpr int kRanks = 48;
  const auto members = loopback(kRanks);
  const auto ranks = start(kRanks, [&](int rank) {
    GroupEndpointOptions options{{.listen = members[rank], .key = key, .lanes = 1}};
    options.settings.shared_memory = false;
    Group group(GroupEndpoint(options), {.rank = rank, .members = members, .timeout = 40s, .silence = 15s});
    long in[kRanks] = {}, out[kRanks];
    group.barrier().wait();
    for (++shared[0]; shared[1] == 0;) sleep_for(10ms);
    const Operation last = group.all_to_all(split_evenly(Input(bytes(in)), kRanks), split_evenly(bytes(out), kRanks));
    last.wait_for(50s);
    if (last.error() && shared[3]++ == 0) printf("rank %d: %s\n", rank, last.error()->what()), fflush(stdout);
    if (last.done() && !last.error()) ++shared[2];
    pause();
  });
  for (const long end = milliseconds() + 25'000; shared[0] < kRanks; sleep_for(10ms)) {
    if (milliseconds() > end) leave(2);
  }
  if (system("nft 'add table ip t; add chain ip t c { type filter hook input priority 0; }'")) leave(2);
  if (!control && system("nft add rule ip t c drop")) leave(2);
  shared[1] = 1;
  sleep_for(2s);
  if (system("nft delete table ip t")) leave(2);
  const long repaired = milliseconds();
  while (shared[2] < kRanks && shared[3] == 0 && milliseconds() < repaired + 45'000) sleep_for(10ms);
  const long took = milliseconds() - repaired;
  finish(ranks, 0s);
  printf("%ld ms after the repair, the all_to_all has succeeded on %ld of %d ranks\n", took, shared[2].load(), kRanks);
  leave(shared[2] < kRanks || took > 10'000);
}
CPP
