#include "control/mltcp.h"

#include <algorithm>

namespace taketurns {
namespace {

constexpr double kFewestPackets = 2;

}  // namespace

// Slow start after idle, as in RFC 2861.
void Mltcp::on_resume(Time /*now*/, Duration pause) {
  if (pause < flow_.settings.queue_budget) return;
  slow_start_below_ = std::max(slow_start_below_, 0.75 * packets_);
  packets_ = std::min(packets_, kInitialPackets);
}

void Mltcp::on_received(Bytes size, Time sent) {
  // A window that the NIC cannot fill must not grow.
  const double usable = 2 * (flow_.nic_rate * flow_.path.smoothed_round_trip() / flow_.packet) + kInitialPackets;
  if (loss_round_.covers(sent) || packets_ > usable) return;
  packets_ += size / flow_.packet * (packets_ < slow_start_below_ ? 1 : weight() / packets_);
}

void Mltcp::on_lost(Time sent, Time now) {
  if (!loss_round_.on_lost(sent, now)) return;
  before_cut_ = packets_;
  slow_start_below_ = packets_ = std::max(packets_ / 2, kFewestPackets);
}

void Mltcp::on_found(Time sent) {
  if (loss_round_.on_found(sent)) slow_start_below_ = packets_ = std::max(packets_, before_cut_);
}

Allowance Mltcp::allowance(Time /*now*/) {
  const Bytes window = flow_.packet * packets_;
  const double headroom = packets_ < slow_start_below_ ? 2 : 1.2;  // As Linux paces.
  const Rate paced = window / std::max(flow_.path.smoothed_round_trip(), Duration(1)) * headroom;
  return {.window = window, .rate = std::min(paced, flow_.nic_rate)};
}

double Mltcp::weight() const {
  const auto burst = flow_.bursts.progress();
  return burst ? 1.75 * burst->fraction() + 0.25 : 1;
}

}  // namespace taketurns
