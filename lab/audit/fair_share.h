// The two forms of a burst's fair-share time.
#pragma once

#include <vector>

#include "audit/evidence.h"

namespace taketurns {

/// For each row of the record, its time if every link were split equally among all the flows that ever cross it, at the
/// lowest rates in force while it lasted.
std::vector<Duration> equal_share_times(const Evidence& evidence);

/// The burst's `equal_share` time with what its flows' routes add to it: their delay, their duplicates of packets,
/// and the noise of their hosts. Only events that began `before` that time count.
Duration with_route_costs(const Evidence& evidence, const Burst& burst, Duration equal_share,
                          Duration before = kForever);

/// The same for a burst that the record lacks, at the lowest rates and with the longest delays between two times.
Duration share_time_between(const Scenario& scenario, const Job& job, const Step& step, Duration from, Duration to);
/// The part of that which does not grow with the burst.
Duration route_delay_between(const Scenario& scenario, const Job& job, Duration from, Duration to);

/// Whether those costs would put even a burst at its equal share over the bound.
bool is_out_of_reach(const Evidence& evidence, const Burst& burst, Duration equal_share, Duration before = kForever);

/// For each row, when it ends if the run's own flows are replayed through ideal fair sharing. No flow is given longer
/// than its burst's `equal_share` time. Under ECMP it is the later of the ends under the two balancings.
std::vector<Duration> fair_share_ends(const Evidence& evidence, std::span<const Duration> equal_share);

}  // namespace taketurns
