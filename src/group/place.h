#pragma once

#include "group/group_state.h"

namespace taketurns::collective {

/// A place in a group's CallOrder, which is kept for as long as this lives. Any thread may use it.
class Place {
 public:
  /// Keeps a place for the callback of this call.
  Place(std::shared_ptr<GroupState> group, CallOrder::Id call);
  Place(const Place&) = delete;
  ~Place();

  /// Runs `calls`. The group's collectives that it starts on this thread go in the place.
  void fill(const std::function<void()>& calls) const;
  /// The place that the calling thread is filling in this group, or else the end.
  static CallOrder::Id current(const GroupState& group);

 private:
  const std::shared_ptr<GroupState> group_;
  const CallOrder::Id id_;
};

}  // namespace taketurns::collective
