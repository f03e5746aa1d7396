#pragma once

#include "control/quantities.h"

namespace taketurns {

/// Learns a path's buffer from the queues at which packets are lost.
class PathBuffer {
 public:
  explicit PathBuffer(Seconds queue_budget) : budget_(queue_budget), buffer_(queue_budget) {}

  /// The queue budget, until the path has overflowed.
  Seconds length() const { return buffer_; }

  /// `queue` has lasted for two samples, and stands for this many round trips.
  void on_queue(Seconds queue, double trips);
  /// Call this once for each round trip that loses packets behind a queue. `rate` is about the host's.
  void on_overflow(Rate rate);

 private:
  const Seconds budget_;
  Seconds buffer_;
  Seconds peak_queue_{};
  double trips_nearly_full_ = 0;  // Since the last overflow.
  int overflows_ = 0;
};

}  // namespace taketurns
