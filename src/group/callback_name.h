// Names for on_done callbacks, by which ranks check that the same callback has started a collective on each.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "plan/signature.h"

namespace taketurns::collective {

struct GroupState;

/// Callbacks run in another order on each rank, so a name depends only on the order in which the program attached them.
///
/// A callback that attaches another passes its name on, and continues under a new one. So a chain has one name
/// however long it is, as when only a host's leader has a step between a reduce and a broadcast.
struct CallbackName {
  /// Makes `action` run under this name.
  std::function<void()> given_to(std::function<void()> action) const;
  /// Notes in a call of this group which callback the calling thread is running, if any.
  static void sign(Signature& call, const GroupState& group);

  uint64_t value;
  uint64_t seed;                 // Of the names under which it continues.
  const GroupState* source;      // The group of its chain's first operation,
  size_t source_number;          // and that group's number in CallbackNames.
  const GroupState* ordered_by;  // The group that has kept a place for every callback of the chain, or null.
};

/// Names the callbacks of one endpoint's groups. Any thread may use it.
class CallbackNames {
 public:
  /// For a callback that the calling thread attaches now to an operation of this group.
  CallbackName next(const std::shared_ptr<GroupState>& group, bool is_collective);

 private:
  struct Source {
    std::weak_ptr<GroupState> group;
    uint64_t chains_from_collectives = 0;
    uint64_t chains_from_messages = 0;
  };

  std::mutex mutex_;
  /// Ranks may be in groups of different names, such as one for each host, so groups are numbered by their first
  /// callbacks. One that has ended frees its number, since a newcomer never knew it.
  std::vector<Source> sources_;
};

}  // namespace taketurns::collective
