// For bindings to frameworks, whose ranks also wait for each other outside of groups. See docs/status.md.
#pragma once

#include <vector>

namespace taketurns {

/// For as long as it lives, the status files show a wait that no group knows of, such as one in a launcher's store.
class OutsideWait {
 public:
  /// The process waits until these ranks of its job have made the same call. An empty list stands for all.
  explicit OutsideWait(std::vector<int> ranks = {});
  OutsideWait(const OutsideWait&) = delete;
  OutsideWait& operator=(const OutsideWait&) = delete;
  ~OutsideWait();

  /// For a caller that polls, and may stop without a word. From now on, the wait shows only for a few seconds after
  /// each call.
  void renew();
};

}  // namespace taketurns
