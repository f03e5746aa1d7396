#pragma once

#include <algorithm>
#include <cmath>

#include "control/quantities.h"

namespace taketurns {

/// A mean after so many of its memories. It ends at zero, since denormal numbers are slow.
inline double faded(double mean, double memories) { return mean > 1e-6 ? mean * std::exp(-memories) : 0; }

/// What the RateLaw has measured, as of the timing that it is working on.
struct LawView {
  Time now;
  Time sent;          ///< When the timed batch was sent.
  Seconds elapsed{};  ///< The time that this timing stands for. It is at most a round trip.
  Seconds trip{};     ///< The round trip, with its queue,
  Seconds rest{};     ///< and without the queue on the way out.
  Seconds queue{};
  Seconds least{};         ///< The least queue of the last few timings, without any smoothing.
  Seconds level{};         ///< The queue that a flow of weight 1 would hold by itself,
  Seconds quiet_level{};   ///< and the same on a path without noise.
  Rate share;              ///< At which the flow's bytes leave the queue.
  Rate peak;               ///< The best that it has delivered, or zero.
  double loss_markup = 1;  ///< Its recent overflows slow it as much as a queue this many times as long would.

  int trunks = 1;          ///< The flow meets the sum of so many queues, which need not empty together.
  bool is_hashed = false;  ///< Its packets take several paths, with queues of their own.
  Seconds both_ways{};     ///< The queues there and back. The Contest fills it in.
  Seconds packet_time{};   ///< On the link, or zero if the flow has not measured that. The Contest fills it in.

  /// The levels are for at least 1 Gbit/s. On a slower link, or in a crowd, a weight holds this many times the queue.
  double slowness() const { return std::pow(1e9 / std::clamp(8 * peak.bytes_per_second(), 1e6, 1e9), 0.38); }
  /// A shorter queue cannot be told from none.
  Seconds bare() const { return std::max(quiet_level, level / 5); }
  /// Buffers are then so short that Taketurns flows overflow them by themselves.
  bool is_fast() const { return peak > Rate::bits_per_second(3e9); }
  /// A few flows hold up to this queue on a trunk.
  Seconds usual() const { return 8 * level; }
  /// Behind a shorter queue, a flow gets its share whoever holds it.
  Seconds high() const { return 2 * bare(); }
};

}  // namespace taketurns
