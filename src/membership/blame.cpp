#include "membership/blame.h"

#include "plan/topology.h"

namespace taketurns::collective {

using Test = CutProbes::Test;

RankSet Blame::on_hosts_of(const RankSet& ranks) const {
  std::set<decltype(Address::host)> hosts;
  for (const int rank : ranks_in(ranks)) hosts.insert(roster_.members[rank].host);
  RankSet found;
  for (int rank = 0; rank < roster_.size(); ++rank) found[rank] = hosts.contains(roster_.members[rank].host);
  return found;
}

// A fault that comes and goes can pass every probe, so data that is blocked in a second generation needs none.
std::optional<Agreement::Request> Blame::accuse(const Complaints& complaints, Agreement::Request request) {
  RankSet again;
  for (const int rank : complaints.suspects()) probes_.add(rank, Test::answer);
  for (const int rank : complaints.blocked())
    charter_.blocked_before[rank] ? void(again.set(rank)) : probes_.add(rank, Test::data);
  const std::optional<RankSet> failed = probes_.failures(others() & ~request.excluded);
  if (!failed) return std::nullopt;
  request.unreached = *failed;
  request.blocked_again = again;
  RankSet remote;
  for (const int rank : ranks_in(*failed | again)) remote[rank] = !is_local(rank);
  if ((*failed | again).any()) request.doubted = (*failed | again).set(roster_.rank);
  if (remote.any()) request.doubted |= on_hosts_of(remote.set(roster_.rank));
  return request;
}

void Blame::recheck() {
  const Knowledge& known = agreement_.knowledge();
  if (!known.doubted[roster_.rank] || known.rechecked[roster_.rank]) return;
  const RankSet present = agreement_.present();
  RankSet ends;
  for (const auto& [from, to, kind] : known.cuts) {
    if (kind != Cut::Kind::mended && present[from] && present[to] && (is_local(from) || is_local(to)))
      ends.set(from).set(to);
  }
  if (ends.none()) return agreement_.on_rechecked({});
  for (const int rank : first_neighbours(roster_.rank, roster_.size())) probes_.add(rank, Test::data_if_it_answers);
  for (const int rank : ranks_in(on_hosts_of(ends))) {
    if (!is_local(rank)) probes_.add(rank, Test::data);
  }
  const std::optional<RankSet> failed = probes_.failures(others());
  if (!failed) return;
  RankSet mended;
  RankSet covered = on_hosts_of(RankSet(*failed).set(roster_.rank));
  for (const int rank : ranks_in(ends)) {
    if (covered[rank]) continue;
    mended.set(rank);
    covered |= on_hosts_of(RankSet().set(rank));
  }
  agreement_.on_rechecked(*failed, mended);
}

}  // namespace taketurns::collective
