#pragma once

#include <filesystem>
#include <string>

#include "workload/record.h"

namespace taketurns {

/// The audit works from the logs, but other programs read bursts.csv and flows.csv. This is a warning if the folder has
/// one of those and it says something else, or if its scenario was edited. Else it is empty.
std::string describe_altered_record(const std::filesystem::path& folder, const Run& run);

}  // namespace taketurns
