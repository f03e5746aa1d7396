// The two forms of a burst's fair-share time.
#pragma once

#include <span>

#include "audit/figures.h"

namespace taketurns {

/// Sets `equal_share` and `replay` of each row's figures.
void work_out_fair_shares(const Scenario& scenario, const Record& record, std::span<BurstFigures> figures);

}  // namespace taketurns
