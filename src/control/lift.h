#pragma once

#include <algorithm>

#include "control/params.h"

namespace taketurns {

/// Raises a flow's level for a while after a claim, so that the law alone keeps about as much in flight as the
/// competing traffic had.
///
/// TCP's queue is empty now and then: after it has backed off, while a host stalls, or while its window just fits a
/// long path. That ends a claim, though TCP is still there. A lifted flow keeps its share meanwhile. It still takes
/// part in every drain, so flows that are lifted by mistake are only a crowd with a longer queue, and their lifts fade.
///
/// Each `others` is what the other senders have in flight, as a time at the link's rate.
class Lift {
 public:
  explicit Lift(const Params& params) : params_(params) {}

  /// The queue behind which a flow of weight 1 would send at the link's rate, or zero if there is no lift.
  Seconds level() const { return level_; }

  /// The others have not given way to a claim.
  void on_claim(Seconds others) { level_ = std::max(level_, params_.first_lift * others); }
  /// A drain has failed. That alone begins no lift, since it happens in crowds too.
  void on_held(Seconds others) { level_ = std::clamp(others, level_, level_ * params_.lift_growth); }
  void on_emptied() { level_ *= params_.kept_lift; }
  /// The flow has sent for this many periods between drains. A lift ends well below the flow's `usual` level.
  void fade(double periods, Seconds usual, bool has_share) {
    const double faded = periods * (has_share ? params_.spare_lift_fade : 1) / params_.lift_periods;
    level_ = level_ > usual / 2 ? level_ * std::max(0.0, 1 - faded) : Seconds{};
  }
  void end() { level_ = {}; }

 private:
  const Params& params_;
  Seconds level_{};
};

}  // namespace taketurns
