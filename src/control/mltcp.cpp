#include "control/mltcp.h"

#include <algorithm>

namespace taketurns {
namespace {

constexpr double kMinPackets = 2;

}  // namespace

// Slow start after idle, as in RFC 2861.
void Mltcp::on_resume(const FlowSample& flow, Duration pause) {
  flow_ = flow;
  if (pause < setup_.queue_budget) return;
  slow_start_below_ = std::max(slow_start_below_, 0.75 * packets_);
  packets_ = std::min(packets_, kInitialPackets);
}

void Mltcp::on_ack(const AckEvent& ack) {
  flow_ = ack.flow;
  for (const Outcome& packets : ack.packets) {
    if (packets.fate == Fate::delivered) on_received(packets.size, packets.sent);
    if (packets.fate == Fate::lost) on_lost(packets.sent);
    if (packets.fate == Fate::spurious) on_spurious_loss(packets.sent);
  }
}

void Mltcp::on_received(Bytes size, Time sent) {
  // A window that the NIC cannot fill must not grow.
  const double usable = 2 * (setup_.nic_rate * flow_.path.smoothed_round_trip / flow_.packet) + kInitialPackets;
  if (loss_round_.covers(sent) || packets_ > usable) return;
  packets_ += size / flow_.packet * (packets_ < slow_start_below_ ? 1 : weight() / packets_);
}

void Mltcp::on_lost(Time sent) {
  if (!loss_round_.on_lost(sent, flow_.now)) return;
  before_cut_ = packets_;
  slow_start_below_ = packets_ = std::max(packets_ / 2, kMinPackets);
}

void Mltcp::on_spurious_loss(Time sent) {
  if (loss_round_.on_spurious_loss(sent)) slow_start_below_ = packets_ = std::max(packets_, before_cut_);
}

Allowance Mltcp::allowance(Time /*now*/) const {
  const Bytes window = flow_.packet * packets_;
  const double headroom = packets_ < slow_start_below_ ? 2 : 1.2;  // As Linux paces.
  const Rate paced = window / std::max(flow_.path.smoothed_round_trip, Duration(1)) * headroom;
  return {.window = window, .rate = std::min(paced, setup_.nic_rate), .is_uncontended = paced >= setup_.nic_rate};
}

double Mltcp::weight() const { return flow_.share.burst ? 1.75 * flow_.share.burst->fraction() + 0.25 : 1; }

}  // namespace taketurns
