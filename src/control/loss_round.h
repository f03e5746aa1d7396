#pragma once

#include "taketurns/units.h"

namespace taketurns {

/// Groups the losses of one round trip, so that a controller cuts once for them, and can undo a cut that was false.
class LossRound {
 public:
  /// Whether the packet was sent before the latest round's first loss was known.
  bool covers(Time sent) const { return sent <= began_; }

  /// True if this loss begins a round.
  bool on_lost(Time sent, Time now) {
    const bool begins = !covers(sent);
    if (begins) began_ = now;
    losses_ = begins ? 1 : losses_ + 1;
    return begins;
  }

  /// Returns true if all the losses of the round have now proved spurious.
  bool on_spurious_loss(Time sent) { return covers(sent) && --losses_ == 0; }

 private:
  Time began_ = Time::min();
  int losses_ = 0;
};

}  // namespace taketurns
