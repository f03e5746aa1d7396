#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace taketurns::trial {

inline constexpr int kMaxHosts = 256;

/// Reads names or addresses with commas or blanks between them. As in Slurm's lists, "gpu[08-10,12]" stands for four.
/// Returns from one to kMaxHosts, or throws Error(invalid_argument).
std::vector<std::string> parse_host_list(std::string_view text);

}  // namespace taketurns::trial
