// Measures a path with the contenders' own sums. All hosts must make the same calls, and get the same results.
#pragma once

#include "trial/planning.h"
#include "trial/tcp_links.h"

namespace taketurns::trial {

Path measure_delays(Team& team, TcpLinks& tcp);

/// Sets each one's rate. Unless the terms say how many, each TCP gets as many connections as make it faster, since one
/// may be held back by its core, its window, losses or its one path.
void measure_rates(Team& team, TcpLinks& tcp, const Path& path, std::vector<Contender>& contenders);
/// Goes back to one connection if the planned jobs do better so. Many share a link evenly, which keeps jobs in step.
void reconsider_connections(Team& team, TcpLinks& tcp, const Plan& plan, Contender& contender);

}  // namespace taketurns::trial
