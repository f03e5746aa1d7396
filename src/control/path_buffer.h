#pragma once

#include <utility>

#include "control/quantities.h"

namespace taketurns {

/// Learns a path's buffer from the queues at which packets are lost.
class PathBuffer {
 public:
  explicit PathBuffer(Seconds queue_budget) : budget_(queue_budget), buffer_(queue_budget) {}

  /// The queue budget, until the path has overflowed.
  Seconds length() const { return buffer_; }

  /// `queue` has lasted for two samples, and stands for this many round trips.
  void on_queue(Seconds queue, double trips, bool is_fast = false);
  /// For this long, the flow has asked for a shorter queue than it would in a larger buffer.
  void on_held_back(Seconds elapsed);
  /// Call this for each lost packet, before on_overflow().
  void on_lost();
  /// Once all the recent losses have proved spurious, their overflows are forgotten.
  void on_spurious_loss();
  /// Call this once for each round trip that loses packets behind a queue. `rate` is about the host's.
  void on_overflow(Rate rate);

 private:
  void grow_beyond(Seconds length);

  const Seconds budget_;
  Seconds buffer_;
  Seconds peak_queue_{};
  double trips_nearly_full_ = 0;  // These two count from the last overflow.
  Seconds held_back_for_{};
  int overflows_ = 0;
  double trips_since_loss_ = 0;
  int64_t doubtful_losses_ = 0;
  std::pair<Seconds, int> before_losses_;  // The buffer and the overflows.
};

}  // namespace taketurns
