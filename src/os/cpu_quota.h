// The limits that control groups put on this process's processor time. Tests give another `root`.
#pragma once

#include <filesystem>
#include <optional>

namespace taketurns {

/// The tightest CPU quota of the process's control groups and their ancestors, in cores.
std::optional<double> cpu_quota(const std::filesystem::path& root = "/");
/// How often one of those groups has been stopped because it had used up its quota.
uint64_t times_throttled(const std::filesystem::path& root = "/");

}  // namespace taketurns
