// A record arranged for judging: each burst with its hand-overs, and each job with its outages.
#pragma once

#include <span>
#include <vector>

#include "audit/outages.h"

namespace taketurns {

struct BurstEvidence {
  std::vector<HandOver> hand_overs;  ///< Those made in its iteration, by flow and then by time.
  Duration first_start{};            ///< The earliest of them.
  bool is_excused = false;
  bool is_cut_off = false;  ///< An outage left it no path, so it may have been carried in pieces.
};

struct Evidence {
  /// Without `flows`, all the flows of a burst are taken to start and end with it.
  Evidence(const Scenario& played, const Record& rows, const FlowRecord& flows, Bypass bypass);

  /// `burst` must be a row of the record itself.
  const BurstEvidence& of(const Burst& burst) const { return bursts[&burst - record.data()]; }

  const Scenario& scenario;
  const Record& record;
  std::vector<BurstEvidence> bursts;         ///< One for each row of the record.
  std::vector<std::vector<Outage>> outages;  ///< By JobId.
};

}  // namespace taketurns
