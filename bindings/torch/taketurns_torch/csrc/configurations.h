// Lets only one side of a partition go on, where the program dictates the members. This is called without the GIL.
#pragma once

#include <array>

#include "shared_group.h"

namespace taketurns::pytorch {

/// The groups of one backend in which other ranks may have gone on. That is its present one, and any later ones that
/// it has failed to enter at the last moment.
///
/// A new list may leave out a member of such a group only if that group votes for it, as in a shrink. A rank that has
/// lost the vote can still enter a list beside ranks that have come further from there, or beside all of its old group.
class Configurations {
 public:
  using Handles = std::vector<std::string>;

  /// Returns once all of `next`'s ranks have entered it. Throws if they have no quorum.
  void enter(const std::shared_ptr<SharedGroup>& next, const Handles& handles);
  void close();

 private:
  /// A list continues the history of most of its ranks. Versions of different histories say nothing of each other.
  struct Place {
    uint64_t history = 0;  // Zero before the first list.
    int64_t version = 0;   // Each list that is entered has a higher one than all of its ranks had.
  };
  using Histories = std::array<uint64_t, 8>;  // The last ones that a rank has been in, from the newest on.
  struct Standing {
    Place place;
    int64_t lacks_quorum;
    Histories histories;
  };
  struct Configuration {
    Handles handles;
    Place place;
    std::shared_ptr<SharedGroup> group;  // Null once this rank has lost a vote in it.
  };

  static bool consents(Configuration& last, const Handles& handles, Duration timeout);
  Standing standing(bool lacks_quorum) const;
  /// Throws if some rank lacks a quorum, and no other has come further in its history.
  static Place next_place(const std::vector<Standing>& ranks, const std::string& name);

  std::vector<Configuration> possible_;
  Place entered_;
  Histories histories_{};
};

}  // namespace taketurns::pytorch
