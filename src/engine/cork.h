#pragma once

#include <algorithm>
#include <utility>

#include "platform/platform.h"

namespace taketurns {

/// Coalesces calls that come back to back, such as a loop of small sends, so that they share batches and replies, as
/// with TCP_CORK. A long enough series of such calls is a run. Calls outside a run are never held.
class Cork {
 public:
  static constexpr Duration kHold = std::chrono::microseconds(100);

  /// Counts a call that came `gap` after its thread's last, and says whether it belongs to a run.
  bool is_in_run(Duration gap) {
    if (gap >= kBackToBack) {
      calls_ = waits_ = holds_ = 0;
      waited_in_run_ = false;
    }
    return ++calls_ > kMinRun || waited_in_run_;
  }
  /// A run continues across a wait, as for a receiver that keeps up with its sender. Single messages with a wait after
  /// each are an exchange, and not a run.
  void on_caller_waits() {
    waited_in_run_ = std::exchange(calls_, 0) >= kMinRun;
    ++waits_;
  }
  /// Whether the caller has lately gone from each wait straight to the next.
  bool is_in_exchange() const { return waits_ >= kMinRun; }
  void end_exchange() { waits_ = 0; }

  /// Returns whether a call in a run, which began at `start` and queued `bytes`, may be held to be sent with later
  /// ones.
  bool hold(Time start, size_t bytes) {
    if (!is_holding()) {
      holding_since_ = start;
      ++holds_;
    }
    held_ += bytes + 1;
    return held_ < kMaxHeld && start - holding_since_ < kHold / 2;
  }
  /// How long the last calls of a run may be held. A long run earns more, since setting a timer for each hold would
  /// take a third of its time.
  Duration max_hold() const { return std::min<Duration>(kHold + kEarnedPerHold * holds_, kMaxHold); }
  bool is_holding() const { return held_ > 0; }
  /// Call this once the transport has done all the work that was held.
  void on_released() { held_ = 0; }

 private:
  static constexpr Duration kBackToBack = std::chrono::microseconds(10);  // This is about the cost of one transmission.
  static constexpr Duration kEarnedPerHold = std::chrono::microseconds(10);
  static constexpr Duration kMaxHold = std::chrono::microseconds(500);
  static constexpr uint64_t kMinRun = 8;
  static constexpr size_t kMaxHeld = 4 * kMaxBatchBytes;

  uint64_t calls_ = 0;
  uint64_t waits_ = 0;
  uint64_t holds_ = 0;
  bool waited_in_run_ = false;
  Time holding_since_;
  size_t held_ = 0;
};

}  // namespace taketurns
