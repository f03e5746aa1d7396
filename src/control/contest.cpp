#include "control/contest.h"

namespace taketurns {
namespace {

// A first proof earns this much credit. A competing flow's drains are less patient, so each that fails earns less.
constexpr double kProof = 0.9;
constexpr double kFurtherProof = 0.3;
constexpr double kMostCredit = 1.5;
// A drain that succeeds costs this much, or less on a shallow buffer, where a claim leaves TCP almost nothing.
constexpr double kEmptied = 0.4;
constexpr double kEmptiedByChance = 0.1;
// In a flood it costs this much.
constexpr double kEmptiedInFlood = 0.8;
// Each period behind a short queue costs this much. TCP that pauses is therefore remembered for a few bursts.
constexpr double kIdle = 0.02;

// A drain that others have made succeed earns this part of the trust that is missing. Each sign of TCP keeps this part.
constexpr double kTrustGain = 0.3;
constexpr double kTrustKept = 0.75;
// Overflows count for a flow with less than this part, or on a shallow buffer for one that shares the link.
constexpr double kStarved = 0.25;
// With less than half of the link, a flow shares it.
constexpr double kShared = 0.5;

// TCP cannot keep a buffer full while it loses this part, so such loss comes from claims.
constexpr double kFlood = 0.1;
// A drain leaves a flow this part of its peak, if it had that much. TCP at the link's rate keeps only what others add.
constexpr double kTrickle = 0.05;
constexpr double kSlack = 2.5;
// A flow that is starved from its start times few packets, so each may stand for up to this many round trips. It
// could miss a drain that way, so that holds only behind so many levels.
constexpr double kSparse = 4;
constexpr double kSparseLevels = 11;

}  // namespace

void Contest::on_resume(Time now) {
  if (law_.trip == Seconds{}) return;
  throughput_.on_resume(now, Drain::period(law_), !competes());
  has_had_calm_burst_ |= now - law_.now > Drain::period(law_) && !has_competed_;
  drain_.on_resume((now - law_.now) / Drain::period(law_));
  claim_.on_resume(law_, now - law_.now);
  law_.now = now;
}

void Contest::on_timing(const FlowSample& flow, LawView law) {
  if (flow.share.burst_number <= 1 && !competes() && law.least > kSparseLevels * law.level && law_.trip > Seconds{})
    law.elapsed = std::max(law.elapsed, std::min<Seconds>(law.now - law_.now, kSparse * law.trip));
  if (law.peak > Rate() && claim_.has_seen_link(law))
    law.packet_time = std::min<Seconds>(flow.packet / law.peak * std::min(flow.share.part, 1.0), law.rest / 2);
  law_ = law;
  packet_ = flow.packet;
  busy_flows_ = flow.share.busy_flows;
  const double periods = law.elapsed / Drain::period(law);
  throughput_.on_timing(law, drain_.is_draining());
  overflows_.on_timing(law, periods, competes());
  if ((drain_.is_overdue() || law.trunks > 1) && overflows_.is_nearly_full(law)) count_overflow();
  if (is_flooded() && throughput_.trip_loss() > kFlood && overflows_.is_nearly_full(law)) drain_.on_flood(law);
  if (const auto drain = drain_.on_timing(law, {competes(), overflows_.is_calm(), trust_}))
    drain->is_held ? on_held(drain->residue) : on_emptied();
  look_for_route(periods);
  const bool claims = competes() && !drain_.is_draining();
  claim_.on_timing(law, busy_flows_, claims, flow.share.burst ? flow.share.burst->fraction() : 0.5);
  if (claims && law.least < law.bare()) credit_ = std::max(0.0, credit_ - kIdle * periods);
}

bool Contest::is_flooded() const {
  return competes() && throughput_.lasting_loss() > kFlood && !overflows_.is_shallow(law_);
}

void Contest::on_emptied() {
  const bool is_shared = throughput_.mean() * busy_flows_ < law_.peak * kShared;
  if (is_shared && !competes() && overflows_.is_calm() && is_settled()) trust_ += kTrustGain * (1 - trust_);
  // Those who caused a flood must not take the last of each other's claims for TCP.
  if (is_flooded()) {
    credit_ = std::max(0.0, credit_ - kEmptiedInFlood);
    trust_ = 1;
    return;
  }
  const bool is_chance = overflows_.is_shallow(law_) && !overflows_.is_calm();
  credit_ = std::max(0.0, credit_ - (is_chance ? kEmptiedByChance : kEmptied));
}

// In a class of its own, a flow has no other traffic to meet.
void Contest::on_held(Seconds residue) {
  const bool is_same = route_.on_residue(law_, residue, throughput_.latest(law_) * busy_flows_);
  if (has_own_class_) {
    route_has_grown_ |= is_same;
    return;
  }
  trust_ *= kTrustKept;
  convict();
}

void Contest::count_overflow() {
  if (competes() || has_own_class_ ||
      throughput_.mean() > claim_.link(law_) * (overflows_.is_shallow(law_) ? kShared : kStarved))
    return;
  if (!overflows_.count(law_)) return;
  trust_ *= kTrustKept;
  if (overflows_.take_proof(law_, trust_)) convict();
}

void Contest::convict() {
  if (competes()) {
    credit_ = std::min(credit_ + kFurtherProof, kMostCredit);
    return;
  }
  credit_ = kProof;
  has_competed_ = true;
  claim_.begin(law_);
  drain_.end(law_.now);
}

void Contest::look_for_route(double periods) {
  if (!overflows_.is_calm()) return route_.refute();
  if (law_.trunks > 1 && !competes()) {
    if (const std::optional<Seconds> delay = route_.find_standing_delay(law_, periods)) on_held(*delay);
  }
  if (!claim_.has_seen_link(law_)) return;
  if (!route_.confirms(law_, throughput_.latest(law_) * busy_flows_, bound(Rate()) * busy_flows_)) return;
  route_has_grown_ = true;
  credit_ = 0;
}

void Contest::on_outcome(const Outcome& packets) {
  if (packets.fate == Fate::delivered) throughput_.on_delivered(packets.size);
  if (packets.fate != Fate::lost || law_.trip == Seconds{}) return;
  const double part = throughput_.on_lost(packets.size, bound(law_.share) * law_.trip, packet_);
  overflows_.on_lost(law_, part);
  if (competes()) claim_.on_lost(law_, part);
  count_overflow();
}

double Contest::slack() const { return competes() ? kSlack : 1; }

Rate Contest::bound(Rate pace) const {
  if (!drain_.is_draining()) return competes() ? std::max(pace, claim_.rate() / busy_flows_) : pace;
  const Rate mean = throughput_.mean();
  return std::max({pace, mean * drain_.kept(), std::min(mean / 2, law_.peak * kTrickle)});
}

}  // namespace taketurns
