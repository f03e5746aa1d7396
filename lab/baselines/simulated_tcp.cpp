#include "baselines/simulated_tcp.h"

#include <algorithm>

namespace taketurns::baselines {
namespace {

constexpr double kMinWindow = 2;
/// What Linux lets one socket queue at its own NIC (TCP Small Queues). It counts as in flight.
constexpr Duration kOwnQueue = std::chrono::milliseconds(1);

}  // namespace

void SimulatedTcp::on_resume(const FlowSample& flow, Duration pause) {
  flow_ = flow;
  if (pause != kForever) growth_->skip(pause);
}

void SimulatedTcp::on_ack(const AckEvent& ack) {
  flow_ = ack.flow;
  for (const PathEstimate& path : ack.timings) {
    if (is_in_slow_start() && growth_->ends_slow_start(window_, path.round_trip, path.min_round_trip))
      ssthresh_ = window_;
  }
  for (const Outcome& packets : ack.packets) {
    if (packets.fate == Fate::delivered) on_received(packets.size, packets.sent);
    if (packets.fate == Fate::lost) on_lost(packets.sent);
    if (packets.fate == Fate::spurious) on_spurious_loss(packets.sent);
  }
}

bool SimulatedTcp::is_window_limited() const {
  const Bytes max_in_flight = std::min(nic_rate_ * (flow_.path.smoothed_round_trip + kOwnQueue), flow_.backlog);
  return window_ < max_in_flight / flow_.packet * (is_in_slow_start() ? 2 : 1);
}

void SimulatedTcp::on_received(Bytes size, Time sent) {
  if (loss_round_.covers(sent) || !is_window_limited()) return;
  const double acked = size / flow_.packet;
  window_ = is_in_slow_start() ? window_ + acked : growth_->grow(window_, acked, flow_.now);
}

void SimulatedTcp::on_lost(Time sent) {
  if (!loss_round_.on_lost(sent, flow_.now)) return;
  before_cut_ = window_;
  ssthresh_ = window_ = std::max(growth_->cut(window_), kMinWindow);
}

void SimulatedTcp::on_spurious_loss(Time sent) {
  if (loss_round_.on_spurious_loss(sent)) ssthresh_ = window_ = std::max(window_, before_cut_);
}

Allowance SimulatedTcp::allowance(Time /*now*/) const { return {.window = flow_.packet * window_, .rate = nic_rate_}; }

}  // namespace taketurns::baselines
