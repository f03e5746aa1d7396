#pragma once

#include "group/group_state.h"

namespace taketurns::collective {

/// The places that one callback holds in groups' CallOrders, until this is destroyed.
///
/// A callback runs at another moment on each rank, so it may use only these. That goes too for one that runs at once,
/// within another that has further places.
class Places {
 public:
  using Groups = std::vector<std::shared_ptr<GroupState>>;

  /// Finds where the calling thread's next call would come in each group. Throws as current() does.
  explicit Places(const Groups& groups);
  Places(const Places&) = delete;
  ~Places();

  /// Holds later calls back, for a callback that does not run at once. It follows this operation of `home`.
  void keep(const GroupState& home, CallOrder::Id operation);
  /// Runs the callback. The collectives that it starts on this thread go in these places. If it throws, their groups
  /// fail, since later calls would otherwise meet those that it makes on other ranks.
  void fill(const std::function<void()>& callback);

  static bool is_in_a_callback();
  static bool may_call(const GroupState& group);
  /// The place that the calling thread is filling in this group, or the end if it runs no callback. Throws
  /// Error(invalid_argument) if it runs one that has no place there.
  static CallOrder::Id current(const GroupState& group);
  /// The same, but nothing for a callback that has no place there.
  static std::optional<CallOrder::Id> for_message(const GroupState& group) {
    return may_call(group) ? std::optional(current(group)) : std::nullopt;
  }
  /// Each place has a label of its own, so that a call's label does not depend on when a callback runs.
  static Label label(GroupState& group);
  static void set_label(GroupState& group, const Label& label);
  /// A callback has the first place in a group that it opens.
  static void note_opened(const std::shared_ptr<GroupState>& group);

 private:
  struct Place {
    std::shared_ptr<GroupState> group;
    CallOrder::Id id;
    Label label{};
    bool is_kept = false;  // Otherwise `id` is the attaching thread's own place.
  };

  static void keep(Place& place, CallOrder::Id call);
  static Place* filled_in(const GroupState& group);
  Place* find(const GroupState& group);
  void fail_groups(std::string_view cause) const noexcept;

  std::vector<Place> places_;
};

}  // namespace taketurns::collective
