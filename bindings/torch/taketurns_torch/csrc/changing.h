// What a change of one group does to the process's others. This is called without the GIL.
#pragma once

#include "shared_group.h"

namespace taketurns::pytorch {

struct Change {
  ChangeOptions options;
  bool ends_other_groups = false;
  /// It is called again and again while the change is slow, and is told whether something has gone wrong.
  std::function<void(bool has_fault)> release_gloo = [](bool) {};
};

/// Asks for the change, and returns once it has succeeded or failed. Running calls and callbacks finish first, and no
/// rank is left waiting for a call that this one will not make.
NextGroup agree_on(const Change& change, SharedGroup& group);
/// After a change of the default group, leaves the others once their calls have finished.
void leave_other_groups(const SharedGroup& last, const SharedGroup& next, const std::vector<int>& survivors);

}  // namespace taketurns::pytorch
