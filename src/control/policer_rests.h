#pragma once

#include "control/quantities.h"

namespace taketurns {

/// Keeps a flow that hardly pauses below its policer's rate for most of the time, since TCP cannot run on a bucket that
/// is always empty. A short trial before each rest measures that rate. Sizes are in packets, rates in packets a second,
/// and times are those of sending. See journal/law-on-real-sockets.md.
class PolicerRests {
 public:
  explicit PolicerRests(Time now) : last_sent_(now) {}

  void on_resume(Time now);
  void on_delivered(double packets, Time sent);
  void on_lost(double packets, Time sent);

  /// The most to send at. It is infinite for a flow that pauses.
  double limit() const;

 private:
  /// It lasts from one loss to another, so the bucket adds nothing to its rate.
  struct Trial {
    Time began = kNever;
    double delivered = 0;
    double lost = 0;
  };

  Time last_sent_;
  Seconds sent_for_{};  // Less what pauses have made up for.
  Trial trial_;
  double rate_ = 0;  // The best of the trials. It fades.
  Time rests_from_;
  Time rests_until_ = Time::min();
  Time shares_until_ = Time::min();
};

}  // namespace taketurns
