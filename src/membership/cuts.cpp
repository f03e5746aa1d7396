#include "membership/cuts.h"

#include <algorithm>
#include <map>

namespace taketurns::collective {

namespace {

/// Leaves out the cuts that either end has found mended.
std::vector<Cut> lasting(std::vector<Cut> cuts, const Standing& standing) {
  const auto host_of = [&](size_t rank) { return rank < standing.hosts.size() ? standing.hosts[rank] : Address(); };
  std::set<std::pair<uint32_t, Address>> mended;
  for (const auto& [from, to, kind] : cuts) {
    if (kind == Cut::Kind::mended) mended.emplace(from, host_of(to));
  }
  std::erase_if(cuts, [&](const Cut& cut) {
    return cut.kind != Cut::Kind::recurring &&
           (mended.contains({cut.from, host_of(cut.to)}) || mended.contains({cut.to, host_of(cut.from)}));
  });
  return cuts;
}

}  // namespace

RankSet without_cuts(const RankSet& voters, const std::vector<Cut>& cuts, const Standing& standing) {
  struct Party {
    RankSet opponents;
    int accusations = 0;
  };
  std::map<uint32_t, Party> parties;
  std::map<Address, std::set<Address>> opposing_hosts;
  const auto host_of = [&](size_t rank) { return standing.hosts.empty() ? Address() : standing.hosts[rank]; };
  RankSet kept = voters;
  for (const auto& [from, to, kind] : lasting(cuts, standing)) {
    if (!voters[from] || !voters[to]) continue;
    parties[from].opponents.set(to);
    parties[to].opponents.set(from);
    opposing_hosts[host_of(from)].insert(host_of(to));
    opposing_hosts[host_of(to)].insert(host_of(from));
    ++parties[to].accusations;
    kept.reset(from).reset(to);
  }
  std::vector<int> order = ranks_in(voters & ~kept);
  std::ranges::sort(order, {}, [&](int rank) {
    const Party& party = parties.at(rank);
    return std::tuple(rank != standing.anchor, standing.newcomers[rank], opposing_hosts.at(host_of(rank)).size(),
                      party.opponents.count(), standing.admitted.empty() ? 0 : standing.admitted[rank],
                      standing.cut_before[rank], party.accusations, rank);
  });
  for (const int rank : order) kept[rank] = (parties.at(rank).opponents & kept).none();
  return kept;
}

}  // namespace taketurns::collective
