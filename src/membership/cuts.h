// Which ranks go on, if some of those that have voted cannot reach each other.
#pragma once

#include "membership/knowledge.h"

namespace taketurns::collective {

/// What the ranks' pasts say about them.
struct Standing {
  RankSet on_probation;            // They take part, but count toward no quorum.
  RankSet newcomers;               // This generation has taken them in.
  RankSet cut_before;              // They had a cut in the last change too.
  std::vector<uint64_t> admitted;  // The generation that took each rank in. It may be empty.
  std::vector<Address> hosts;      // Each rank's, without a port. It may be empty.
  std::optional<int> anchor;
};

/// Returns voters with no cut between them, to which no other could be added. It keeps the anchor, then members before
/// newcomers, those whose hosts are cut from the fewest hosts, those with the fewest cuts, the longest members, those
/// that had no cut before, and an accuser before the accused.
RankSet without_cuts(const RankSet& voters, const std::vector<Cut>& cuts, const Standing& standing);

}  // namespace taketurns::collective
