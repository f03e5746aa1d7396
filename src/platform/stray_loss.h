#pragma once

#include "taketurns/units.h"

namespace taketurns {

/// Picks out the losses of one flow that a bad NIC or cable has caused. Those strike at random, while a buffer
/// overflows in bouts. That holds however short the buffer is, and however noisy the flow's measure of its queue.
class StrayLoss {
 public:
  /// Returns the losses that have now proved stray. `queue_is_long` if it may have filled any buffer.
  Bytes update(bool is_ack, Bytes lost, bool queue_is_long);

 private:
  bool is_scattered() const;

  // These describe the present span of acks.
  int acks_ = 0;
  int acks_with_loss_ = 0;
  bool has_lost_ = false;  // Since the last ack.
  Bytes doubtful_;
  // These sum 1, acks_with_loss_ and its square over the earlier spans, and decay.
  double spans_ = 0;
  double sum_ = 0;
  double squares_ = 0;
};

}  // namespace taketurns
