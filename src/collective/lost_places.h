#pragma once

#include <fmt/format.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "taketurns/group.h"

namespace taketurns::collective {

/// The closed groups that kept their places until their timeouts. A rank may still make such a group, so no later one
/// with its name and members may join.
class LostPlaces {
 public:
  void add(const GroupOptions& options, int late_rank) {
    late_ranks_[options.name].emplace(options.members, late_rank);
  }

  /// Why a group with these options cannot join, if it cannot.
  std::optional<std::string> obstacle_to(const GroupOptions& options) const {
    const auto named = late_ranks_.find(options.name);
    if (named == late_ranks_.end() || !named->second.contains(options.members)) return std::nullopt;
    return fmt::format(
        "rank {} did not make an earlier group named \"{}\" within its timeout, and could take this one for it; use "
        "another name",
        named->second.at(options.members), options.name);
  }

 private:
  std::map<std::string, std::map<std::vector<Address>, int>> late_ranks_;
};

}  // namespace taketurns::collective
