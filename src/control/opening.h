#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "control/burst_tracker.h"

namespace taketurns {

/// Follows the bytes that a job queues when it has computed, for as long as they may be all that it waits for.
///
/// A burst may be far smaller than was expected. Its lateness would then be counted in solo times of the expected size,
/// and its floor would come far too late. So these bytes count as a burst of their own, until the job queues more. A
/// collective queues its steps one by one, so during a short run they may grow.
class Opening {
 public:
  void on_resume(bool has_computed) { pause_ = has_computed ? Pause::computing : Pause::brief; }

  /// Returns how far those bytes have come, or nothing if they are not followed or are most of the burst. `backlog` is
  /// what the flow has to deliver.
  std::optional<BurstProgress> follow(const BurstProgress& burst, Bytes backlog) {
    const Pause pause = std::exchange(pause_, Pause::none);
    const bool is_new_run = std::exchange(run_, burst.short_run) != burst.short_run;
    if (run_ ? is_new_run : pause == Pause::computing) {
      start_ = {.size = backlog, .delivered = burst.delivered, .age = burst.age};
    }
    const Bytes delivered = burst.delivered - start_.delivered;
    const Bytes size = run_ ? std::max(start_.size, delivered + backlog) : start_.size;
    const bool has_grown = !run_ && (pause == Pause::brief || delivered + backlog > size * Runs::kMaxGrowth);
    if (has_grown || delivered < Bytes() || burst.overlapped || size * 2 > burst.size) end();
    if (start_.size == Bytes()) return std::nullopt;
    return BurstProgress{.size = size, .delivered = delivered, .age = burst.age - start_.age};
  }

  void end() {
    start_ = {};
    pause_ = Pause::none;
  }

 private:
  enum class Pause : uint8_t { none, brief, computing };

  BurstProgress start_;
  Pause pause_ = Pause::none;  // What the flow has done since the last sample.
  std::optional<uint64_t> run_;
};

}  // namespace taketurns
