#pragma once

#include <utility>

#include "protocol/platform.h"

namespace taketurns {

/// Notices calls that come back to back, such as a loop of small sends, so that they can share batches and replies. A
/// call on its own, or one of a few, is never held.
class Cork {
 public:
  static constexpr Duration kMaxHold = std::chrono::microseconds(100);

  /// Counts a call that came `gap` after its thread's last, and says whether it belongs to a run.
  bool is_in_run(Duration gap) {
    if (gap >= kBackToBack) {
      calls_ = waits_ = 0;
      waited_in_run_ = false;
    }
    return ++calls_ > kMinRun || waited_in_run_;
  }
  /// A run goes on past a wait, as a receiver's does that keeps up. An exchange of single messages is no run.
  void on_caller_waits() {
    waited_in_run_ = std::exchange(calls_, 0) >= kMinRun;
    ++waits_;
  }
  /// Whether the caller has lately gone from each wait straight to the next.
  bool is_in_exchange() const { return waits_ >= kMinRun; }
  void end_exchange() { waits_ = 0; }

  /// Whether the work of a call in a run, which began at `start` and queued `bytes`, may wait for company.
  bool hold(Time start, size_t bytes) {
    if (!is_holding()) holding_since_ = start;
    held_ += bytes + 1;
    return held_ < kMaxHeld && start - holding_since_ < kMaxHold / 2;
  }
  bool is_holding() const { return held_ > 0; }
  /// The transport has done all that was held.
  void on_released() { held_ = 0; }

 private:
  static constexpr Duration kBackToBack = std::chrono::microseconds(10);  // About what a transmission costs.
  static constexpr uint64_t kMinRun = 8;
  static constexpr size_t kMaxHeld = 4 * kMaxBatchBytes;

  uint64_t calls_ = 0;
  uint64_t waits_ = 0;
  bool waited_in_run_ = false;
  Time holding_since_;
  size_t held_ = 0;
};

}  // namespace taketurns
