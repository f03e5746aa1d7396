// Finds what cannot be true in a record: time that nothing accounts for, shortened compute, links over their rate.
#pragma once

#include <string>
#include <vector>

#include "audit/evidence.h"

namespace taketurns {

/// `equal_share` has a time for each row of the record.
std::vector<std::string> find_record_faults(const Evidence& evidence, std::span<const Duration> equal_share);

}  // namespace taketurns
