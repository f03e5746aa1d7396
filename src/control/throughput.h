#pragma once

#include "control/controller.h"
#include "control/law_view.h"

namespace taketurns {

/// What a flow has lately delivered and lost, as its Contest needs it.
class Throughput {
 public:
  /// A flow that `forgets` counts the pause as time in which it delivered nothing.
  void on_resume(Time now, Seconds period, bool forgets);
  /// The rates stand still in a drain.
  void on_timing(const LawView& law, bool is_draining);
  void on_delivered(Bytes size);
  /// `window` is what the flow sends in a round trip. Returns the part of that which counts as lost.
  double on_lost(Bytes size, Bytes window, Bytes packet);

  /// In about the last round trip, also in a drain.
  Rate latest(const LawView& law) const { return in_trip_ / law.trip; }
  /// In about a period between drains. The means of a link's flows add up to at most its rate.
  Rate mean() const { return mean_; }
  /// The best such mean behind a short queue.
  Rate unhindered() const { return unhindered_; }
  /// What the latest timing added.
  Bytes fresh() const { return fresh_; }

  /// The part lost in about a dozen round trips. A claim's first overflow is heavy, since TCP takes a round trip to
  /// back off, so each round trip counts only up to a limit.
  double loss() const { return loss_; }
  /// The part lost in many round trips, with no such limit.
  double lasting_loss() const { return lasting_loss_; }

 private:
  Time timed_;
  bool has_paused_ = false;  // The first round trip after that delivers nothing, whatever the rate.
  Bytes pending_;
  Bytes fresh_;
  Bytes in_trip_;
  Bytes lost_in_trip_;
  Rate mean_;
  Rate clear_mean_;
  Rate unhindered_;
  double trip_loss_ = 0;
  double loss_ = 0;
  double lasting_loss_ = 0;
};

}  // namespace taketurns
