#pragma once

#include "control/law_view.h"

namespace taketurns {

/// Proof of other traffic where drains give none. TCP that sends in bunches, or that overflows a fast link's buffer all
/// the time, empties the queue so often that drains succeed by chance. But it keeps the price higher, for longer, than
/// Taketurns flows do. See journal/law-on-real-sockets.md.
class Starvation {
 public:
  /// The flow has had this `part` of the link, and the timing stands for so many `periods`. Returns true once for each
  /// proof.
  bool on_timing(const LawView& law, Bytes packet, double part, double periods) {
    // On a slow link a few packets are many levels. None takes longer than the empty round trip.
    const Seconds packet_time = std::min<Seconds>(packet / (law.peak + Rate::bits_per_second(1e5)), law.rest);
    const Seconds dear = kDearLevels * law.trunks * std::max(law.level, packet_time / 2);
    // Only a fast link's buffer is too short to show the price. On others, a crowd's own loss would count.
    const Seconds price = law.least * (law.is_fast() ? law.loss_markup : 1);
    const double gain = std::min(periods, 1.0) / kPeriods;
    starved_ = faded(starved_, gain) + (price > dear && part < kStarvedPart ? gain : 0);
    if (starved_ < 0.5) return false;
    starved_ = 0;
    return true;
  }

 private:
  // Behind so many levels, a weight of 1 buys a six-hundredth of the link. With half, crowds convict each other.
  static constexpr double kDearLevels = 12;
  static constexpr double kStarvedPart = 0.3;
  static constexpr double kPeriods = 8;

  double starved_ = 0;  // The part of the last kPeriods.
};

}  // namespace taketurns
