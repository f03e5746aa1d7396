#pragma once

#include <utility>

#include "wire/packet.h"

namespace taketurns {

/// Finds lost replies by the gaps in their numbers. A gap counts once it has lasted too long to be reordering.
class LostReplies {
 public:
  /// Takes each reply once. Returns true at most once in a period, if replies from before that period are missing.
  bool on_reply(PacketNumber number, Time now) {
    if (number >= next_) {
      missing_ += number - std::exchange(next_, number + 1);
    } else if (number >= begins_) {
      --missing_;
    } else if (number >= began_before_) {
      --missing_before_;
    }
    if (now < period_ends_) return false;
    period_ends_ = now + kPeriod;
    began_before_ = std::exchange(begins_, next_);
    return std::exchange(missing_before_, std::exchange(missing_, 0)) > 0;
  }
  PacketNumber next() const { return next_; }

 private:
  static constexpr Duration kPeriod = std::chrono::milliseconds(100);

  PacketNumber next_ = 0;
  PacketNumber begins_ = 0;  // The first numbers of this period and of the last.
  PacketNumber began_before_ = 0;
  uint64_t missing_ = 0;
  uint64_t missing_before_ = 0;
  Time period_ends_ = Time::min();
};

}  // namespace taketurns
