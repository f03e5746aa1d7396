#pragma once

#include <array>
#include <atomic>

#include "platform/lanes.h"
#include "taketurns/event_loop.h"

namespace taketurns {

/// Keeps an endpoint's lanes off each other's cores. In a virtual machine Linux treats idle cores as unavailable, so it
/// often wakes a thread on a busy one and leaves it there for milliseconds. No thread stays pinned.
class LanePlacement {
 public:
  explicit LanePlacement(int count);

  /// Records the calling thread's core as the lane's. Takes no system call.
  void note(LaneIndex lane);
  /// As note(), but first moves the calling thread if it shares its core with a lane of a lower number.
  void keep_apart(LaneIndex lane, Time now);
  void on_sleep(LaneIndex lane) { cores_[lane].store(kNoCore, std::memory_order_relaxed); }

 private:
  static constexpr int kNoCore = -1;

  int core_of(LaneIndex lane) const { return cores_[lane].load(std::memory_order_relaxed); }
  void move_to_free_core() const;

  const int count_;
  alignas(64) std::array<std::atomic<int>, kMaxLanes> cores_;
};

}  // namespace taketurns
