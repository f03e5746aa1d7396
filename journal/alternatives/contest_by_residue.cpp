// A listing: the hard drain test, with a level that follows the residue. KNOB(NAME, x) is x. See ../hard-drain-test.md.
#include "control/contest.h"

#include <algorithm>
#include <cmath>


namespace taketurns {
namespace {

KNOB(kDepth, 0.6);
KNOB(kDepthC, 0.5);
KNOB(kDepthFade, 0.02);
KNOB(kMostOfLink, 0.7);
KNOB(kFirstLink, 2.3);
KNOB(kLossMemory, 20);
KNOB(kCleanLoss, 0.003);
KNOB(kLevel, 1.6);
KNOB(kFloor, 0.04);
KNOB(kEmptiedLossy, 0.06);
KNOB(kShy, 1);
KNOB(kTop, 0.6);
KNOB(kShare, 0.34);
KNOB(kEmptied, 0.4);
KNOB(kIdle, 0.03);
KNOB(kFlood, 0.25);
KNOB(kMost, 1.5);
KNOB(kFirst, 1);
KNOB(kGain, 0.3);
KNOB(kTrace, 0);
KNOB(kOff, 0);

}  // namespace

void Contest::on_resume(Time /*now*/) {
  drain_.on_resume();
  delivered_ = {};
}

void Contest::on_timing(const FlowSample& flow, const LawView& law) {
  law_ = law;
  packet_ = flow.packet;
  part_ = std::min(flow.share.part, 1.0);
  busy_flows_ = flow.share.busy_flows;
  burst_number_ = flow.share.burst_number;
  const double trips = law.elapsed / law.trip;
  delivered_ = delivered_ * std::exp(-trips);
  recent_loss_ = recent_loss_ > 1e-6 ? recent_loss_ * std::exp(-trips / kLossMemory) : 0;
  if (!drain_.is_draining()) rate_ = std::min(law.share, (delivered_ * 1.5 + packet_) / law.trip);
  best_rate_ = std::max(best_rate_, rate_);
  if (kOff == 1) return;
  if (const auto drain = drain_.on_timing(law, strength() > 0.5)) weigh(*drain);
  if (!drain_.is_draining() && law.least < law.bare()) belief_ = std::max(0.0, belief_ - kIdle * drain_.step());
}

// A delay that is the same after two drains, and between them has left the flow its rate, is no queue.
void Contest::weigh(const Drain::Result& drain) {
  const Seconds change = abs(drain.residue - std::exchange(last_residue_, drain.residue));
  const bool had_link = part_of_peak(std::exchange(best_rate_, {})) > kMostOfLink;
  const bool has_lost = std::exchange(has_lost_, false);
  if (!drain.is_held) {
    belief_ = std::max(0.0, belief_ - (has_lost ? kEmptiedLossy : kEmptied));
  } else if (recent_loss_ < kCleanLoss && change < drain.residue / 10 + law_.bare() && (had_link || has_own_class_)) {
    route_has_grown_ = true;
    last_residue_ = {};
    belief_ = 0;
  } else if (!has_own_class_ && kOff == 0) {
    queue_ += (belief_ == 0 || drain.residue > queue_ ? 1 : kGain) * (drain.residue - queue_);
    belief_ = std::min(belief_ + kFirst, kMost);
  }
}

// TCP cannot keep a buffer full while it loses heavily, so such loss comes from flows that outbid each other.
void Contest::on_outcome(const Outcome& packets) {
  if (packets.fate == Fate::delivered) delivered_ += packets.size;
  if (packets.fate != Fate::lost) return;
  drain_.on_overflow(law_.now);
  has_lost_ = true;
  if (belief_ > 0) queue_ = std::max(queue_, kTop * law_.queue);
  const double part = packets.size / std::max({delivered_, law_.share * law_.trip, law_.peak * (law_.trip / 5),
                                               packet_ * 6, packets.size});
  recent_loss_ += part;
  belief_ = std::max(0.0, belief_ - kFlood * part * recent_loss_);
}

Seconds Contest::level() const { return kLevel * strength() * queue_; }

Rate Contest::least_share() const {
  if (drain_.is_draining()) return {};
  return law_.peak * (link_in_peaks() * strength() * kShare / busy_flows_ / (1 + kShy * recent_loss_));
}

double Contest::link_in_peaks() const { return burst_number_ > 1 ? 1 : kFirstLink; }

Allowance Contest::shape(Allowance of_law) const {
  if (!drain_.is_draining()) return of_law;
  of_law.probe_interval = std::min(of_law.probe_interval, to_duration(law_.trip / 6));
  const Rate least = std::max(rate_ * (strength() > 0.5 ? kDepthC : kDepth), law_.peak * (kFloor * part_)) / (1 + kDepthFade * drain_.trips());
  if (least > of_law.rate) of_law.window = std::max(of_law.window, least * (1.75 * law_.trip));
  of_law.rate = std::clamp(of_law.rate, least, std::max(least, rate_));
  return of_law;
}

}  // namespace taketurns
