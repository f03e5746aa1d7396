#pragma once

#include "membership/complaints.h"
#include "membership/cut_probes.h"

namespace taketurns::collective {

/// One rank's part in finding a change's cuts, in two rounds. In the first it probes the ranks of its complaints.
///
/// One cut does not say which end is at fault, and it lies between hosts. So in the second round, every rank of those
/// two hosts tries all of the other host's, and its own neighbours. A host that passes clears the first round's
/// failures, which a rank may have brought back from a cut that has mended.
class Blame {
 public:
  Blame(const Roster& roster, const Charter& charter, Agreement& agreement, CutProbes& probes)
      : roster_(roster), charter_(charter), agreement_(agreement), probes_(probes) {}

  /// Completes the request, unless the first round still takes time.
  std::optional<Agreement::Request> accuse(const Complaints& complaints, Agreement::Request request);
  /// Call it whenever the agreement may have changed.
  void recheck();

 private:
  RankSet others() const { return agreement_.present().reset(roster_.rank); }
  bool is_local(uint32_t rank) const { return roster_.members[rank].host == roster_.members[roster_.rank].host; }
  RankSet on_hosts_of(const RankSet& ranks) const;

  const Roster& roster_;
  const Charter& charter_;
  Agreement& agreement_;
  CutProbes& probes_;
};

}  // namespace taketurns::collective
