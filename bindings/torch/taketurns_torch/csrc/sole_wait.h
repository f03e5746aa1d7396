#pragma once

#include "shared_group.h"

namespace taketurns::pytorch {

/// Tells the group if nothing else can happen in this process while a thread waits for a send or receive.
class SoleWait {
 public:
  SoleWait(const Operation& operation, const SharedGroup& group) : operation_(operation), group_(group) {}
  SoleWait(const SoleWait&) = delete;
  SoleWait& operator=(const SoleWait&) = delete;
  ~SoleWait() { operation_.set_blocks_process(false); }

  /// Call it without the GIL.
  void after_slice();

 private:
  bool is_sole() const;

  const Operation& operation_;
  const SharedGroup& group_;
  int64_t slices_ = 0;
  Duration since_death_{};
};

}  // namespace taketurns::pytorch
