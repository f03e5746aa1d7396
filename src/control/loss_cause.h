#pragma once

#include "control/quantities.h"

namespace taketurns {

/// Tells overflows from a bad cable's light loss. A cable loses the same part of the packets behind any queue, and a
/// buffer loses them only behind its longest.
class LossCause {
 public:
  /// The deliveries and losses that follow have met this queue. It stands for so many round trips.
  void on_queue(Seconds queue, double trips);
  void on_received(Bytes size) { behind(is_short_).received += size; }
  void on_lost(Bytes size);
  void on_spurious_loss(Bytes size);

  /// Without evidence for that, losses count as overflows.
  bool is_cable() const;

 private:
  struct Count {
    Bytes received;
    Bytes lost;
  };

  Count& behind(bool is_short) { return is_short ? short_ : long_; }

  Seconds mean_queue_{};
  bool is_short_ = false;
  bool was_short_ = false;  // At the latest loss.
  bool has_lost_ = false;   // Since the latest sample.
  Count short_;
  Count long_;
  double short_losses_ = 0;  // The samples of short queues that a loss has followed.
};

}  // namespace taketurns
