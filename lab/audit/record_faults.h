// Finds what cannot be true in a record: time that nothing accounts for, shortened compute, links over their rate.
#pragma once

#include <span>

#include "audit/figures.h"

namespace taketurns {

/// `figures` need only say which bursts are excused.
std::vector<std::string> find_record_faults(const Scenario& scenario, const Record& record,
                                            std::span<const BurstFigures> figures);

}  // namespace taketurns
