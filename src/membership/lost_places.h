#pragma once

#include <fmt/format.h>

#include <map>
#include <optional>
#include <set>
#include <string>

#include "taketurns/group.h"

namespace taketurns::collective {

/// The ranks that a closed group kept its place for in vain: until its timeout, or until a group without them came.
/// Such a rank may still make that group, so no later one of the name may meet it.
class LostPlaces {
 public:
  void add(const std::string& name, const Address& member) { members_[name].insert(member); }

  /// Why a group with these options cannot join, if it cannot.
  std::optional<std::string> obstacle_to(const GroupOptions& options) const {
    const auto lost = members_.find(options.name);
    for (size_t rank = 0; lost != members_.end() && rank < options.members.size(); ++rank) {
      if (!lost->second.contains(options.members[rank])) continue;
      return fmt::format(
          "rank {} did not make an earlier group named \"{}\" in time, and could take this one for it; use "
          "another name",
          rank, options.name);
    }
    return std::nullopt;
  }

 private:
  std::map<std::string, std::set<Address>> members_;
};

}  // namespace taketurns::collective
