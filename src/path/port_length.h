#pragma once

#include <algorithm>
#include <utility>

#include "taketurns/units.h"

namespace taketurns {

/// Finds how much longer the cables of one port's path are than the shortest path's. A fast flow's queues are as short
/// as such a difference, so it must tell the two apart.
///
/// The length is the port's least delay, less what all the ports have shared whenever this one was timed. So a queue
/// that they all cross is no part of it.
class PortLength {
 public:
  /// Less may be noise, as may a small part of the round trip. More is a detour, which is used only with care.
  static constexpr Duration kMin = std::chrono::microseconds(6);
  static constexpr Duration kMax = std::chrono::microseconds(500);

  /// `shared` is the least recent queue of any port. `lowered` is how far the zero of both has fallen, in all.
  void add(Duration delay, Duration shared, Duration lowered, Duration min_round_trip) {
    least_ = std::min(least_, delay - lowered);
    // Once is no proof, since the queue may have risen just before this timing.
    shared_ = std::min(shared_, std::max(shared - lowered, std::exchange(last_shared_, shared - lowered)));
    const Duration length = least_ - shared_;
    length_ = length > std::max(kMin, min_round_trip / 4) && length < kMax ? length : Duration{};
  }

  Duration get() const { return length_; }

 private:
  Duration length_{};
  Duration least_ = kForever;
  Duration shared_ = kForever;
  Duration last_shared_ = kForever;
};

}  // namespace taketurns
