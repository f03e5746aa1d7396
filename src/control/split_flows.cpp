#include "control/split_flows.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/nic_rate.h"

namespace taketurns {
namespace {

// Each flow opens at no more than this much of its part of the NIC, since they all begin together.
constexpr double kOpeningPart = 0.7;
// After a slow burst, a rack's flows together still open at this many times a NIC's rate, in case it is their turn.
constexpr double kLeastOpening = 1.3;
// The gains in a round trip: of a flow toward the mean, and of the mean toward the flows.
constexpr double kFlowGain = 0.5;
constexpr double kMeanGain = 2;

}  // namespace

Rate SplitFlows::opening_rate(const FlowSample& flow, Rate nic_rate, Rate last, bool is_first) {
  if (is_first) return nic_rate * (kOpeningPart * flow.bid_part);
  const Rate least = nic_rate < kUnknownNicRate ? nic_rate * (kLeastOpening * flow.bid_part) : Rate();
  return std::min(std::max(last, least), nic_rate * (kOpeningPart * flow.nic_part));
}

// The flows behind the longest queues set the mean. Otherwise those that stay in the rack would pull the others up, and
// buy them a share of the uplink.
Rate SplitFlows::align(Rate rate, double weight, Seconds queue, const FlowSample& flow, double trips) {
  const double own = std::log(rate.bytes_per_second() / weight);
  if (std::exchange(burst_number_, flow.burst_number) != flow.burst_number) mean_ = own;
  const double gap = mean_ - own;
  const double gain = std::min(1.0, kMeanGain * trips / flow.busy_flows);
  const double square = queue.count() * queue.count();
  square_queue_ += gain * (square - square_queue_);
  if (square_queue_ > 0) mean_ -= gap * gain * square / square_queue_;
  return rate * std::exp(gap * kFlowGain * trips);
}

}  // namespace taketurns
