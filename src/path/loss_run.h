#pragma once

#include <algorithm>

#include "taketurns/units.h"

namespace taketurns {

/// Counts consecutive round trips that lost packets of one kind while none of that kind was received.
struct LossRun {
  /// Records a loss. Returns the count if it begins a new round trip, and else zero.
  int add(uint32_t size, Time sent, Time now) {
    if (sent < round_began) {
      largest = std::max(largest, size);
      return 0;
    }
    largest = size;
    round_began = now;
    return ++rounds;
  }
  void end_if_matched(uint32_t size) { *this = size >= largest ? LossRun{} : *this; }

  uint32_t largest = 0;  // The largest size that was lost in the latest round trip.
  int rounds = 0;
  Time round_began = Time::min();
};

}  // namespace taketurns
