#include "audit/evidence.h"

#include <algorithm>

namespace taketurns {
namespace {

/// Later hand-overs belong to the next iteration. A job that never pauses makes them just as this one ends.
Duration last_hand_over(const Burst& burst) { return burst.end - std::min(kRounding, (burst.end - burst.start) / 2); }

}  // namespace

Evidence::Evidence(const Scenario& played, const Record& rows, const FlowRecord& flows, Bypass bypass)
    : scenario(played), record(rows), bursts(rows.size()) {
  IdealRouting routing(scenario);
  for (const Job& job : scenario.jobs) outages.push_back(outages_of(scenario, routing, job, bypass));
  for (size_t row = 0; row < record.size(); ++row) {
    const Burst& burst = record[row];
    BurstEvidence& evidence = bursts[row];
    evidence.first_start = burst.start;
    for (const Outage& outage : outages[burst.job]) {
      evidence.is_excused |= outage.overlaps(burst);
      evidence.is_cut_off |= outage.overlaps(burst) && outage.cuts_off;
    }
    for (uint32_t flow = 0; flows.empty() && flow < scenario.jobs[burst.job].flows.size(); ++flow) {
      evidence.hand_overs.push_back({burst.job, flow, burst.start, burst.end});
    }
  }
  for (const HandOver& hand_over : flows) {
    const std::span<const Burst> own = bursts_of(record, hand_over.job);
    const auto burst = std::ranges::lower_bound(own, hand_over.start, {}, last_hand_over);
    if (burst == own.end()) continue;
    BurstEvidence& evidence = bursts[&*burst - record.data()];
    evidence.hand_overs.push_back(hand_over);
    evidence.first_start = std::min(evidence.first_start, hand_over.start);
  }
}

}  // namespace taketurns
