#pragma once

#include <filesystem>
#include <vector>

namespace taketurns::status {

/// Lists the status files in a folder. Throws Error(system) if it cannot be read.
std::vector<std::filesystem::path> status_files(const std::filesystem::path& folder);

}  // namespace taketurns::status
