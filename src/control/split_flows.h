#pragma once

#include "control/controller.h"

namespace taketurns {

/// Keeps the flows that carry one transfer side by side in step with each other. Each shard has one.
///
/// Such a flow times few packets, so noise moves its rate more than the queue corrects it. The flows would drift far
/// apart, and the job would wait for its slowest with the link half empty.
class SplitFlows {
 public:
  /// The most that a split flow opens at. `last` is what its last burst suggests, unless this one `is_first`.
  static Rate opening_rate(const FlowSample& flow, Rate nic_rate, Rate last, bool is_first);

  /// Returns `rate`, moved toward what the other flows get for their weights. The sample stands for so many `trips`.
  /// The flow must be meeting a `queue`.
  Rate align(Rate rate, double weight, Seconds queue, const FlowSample& flow, double trips);

 private:
  std::optional<uint64_t> burst_number_;
  double mean_ = 0;          // Of the logarithms of the rates for each unit of weight, in that burst.
  double square_queue_ = 0;  // The mean of the squares of the flows' queues.
};

}  // namespace taketurns
