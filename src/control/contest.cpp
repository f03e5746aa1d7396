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
// Each period behind a short queue costs this much. TCP that pauses is therefore remembered for a few bursts.
constexpr double kIdle = 0.02;

// A drain that succeeds earns this part of the trust that is missing. Each sign of TCP keeps this part.
constexpr double kTrustGain = 0.3;
constexpr double kTrustKept = 0.75;
// Overflows count for a flow with less than this part, or on a shallow buffer for one that shares the link.
constexpr double kStarved = 0.25;
// A flow that knows nothing of its neighbours needs only one, if the queue is this many times the usual.
constexpr double kOverflowInUsuals = 1.5;
// Flows that open together overflow a buffer by themselves, and hear of it for up to this many round trips
// after its queue has formed.
constexpr double kCollidingTrips = 7;
// On a shorter path they count from the start, or a first burst that begins together with TCP would be late.
constexpr Seconds kLongPath{1e-3};
// So many slow drains in a row are proof too.
constexpr double kSlowDrains = 3;
// With less than half of the link, a flow shares it.
constexpr double kShared = 0.5;

// One claim and TCP do not keep losing this part, so there are several claims.
constexpr double kLossAmongClaims = 0.04;
// On a fast link they do, and TCP at its NIC's rate leaves no queue between bursts. There it takes this part to tell.
constexpr double kLossAmongFastClaims = 0.12;
// They keep at least this part of a deep buffer full.
constexpr double kLeastFull = 0.25;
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
  is_opening_ = now - law_.now > law_.trip;
  law_.now = now;
}

void Contest::on_timing(const FlowSample& flow, LawView law) {
  if (flow.share.burst_number <= 1 && !competes() && law.least > kSparseLevels * law.level && law_.trip > Seconds{})
    law.elapsed = std::max(law.elapsed, std::min<Seconds>(law.now - law_.now, kSparse * law.trip));
  // Behind a long queue, a low peak may be only what TCP leaves. Behind a usual one, the neighbours take it for the
  // link.
  if (law.peak > Rate() && (claim_.has_seen_link(law) || (!competes() && law.least < law.usual())))
    law.packet_time = std::min<Seconds>(flow.packet / law.peak * std::min(flow.share.part, 1.0), law.rest / 2);
  law.both_ways = flow.path.both_ways;
  const Seconds passed = law_.trip > Seconds{} ? Seconds(law.now - law_.now) : Seconds{};
  law_ = law;
  has_had_calm_burst_ |= flow.share.burst_number > 2 && !has_competed_;
  packet_ = flow.packet;
  busy_flows_ = flow.share.busy_flows;
  const double periods = law.elapsed / Drain::period(law);
  if (queued_trips_ > 0 || law.least > law.usual() || law.rest < kLongPath) queued_trips_ += law.elapsed / law.trip;
  throughput_.on_timing(law, drain_.is_draining());
  overflows_.on_timing(law, periods, competes());
  if ((drain_.is_overdue() || law.trunks > 1) && overflows_.is_nearly_full(law)) count_overflow();
  // A flow that is starved from its start has too few packets to lose one at each overflow.
  if (!is_settled() && overflows_.is_shallow(law) && overflows_.is_full(law)) count_overflow();
  if (std::exchange(is_opening_, false) && has_missed_the_end()) credit_ = 0;
  const Drain::Stance stance{competes(), is_among_claims(), overflows_.is_calm(), trust_};
  if (const auto drain = drain_.on_timing(law, stance)) {
    drain->is_held ? on_held(drain->residue) : on_emptied(drain->residue);
    if (!drain->is_held) count_slow_drain(drain->was_slow);
  }
  look_for_route(periods);
  if (law.is_fast()) count_starvation(passed / Drain::period(law));
  const bool claims = competes() && !drain_.is_draining();
  claim_.on_timing(law, busy_flows_, claims, flow.share.burst ? flow.share.burst->fraction() : 0.5);
  if (claims && law.least < law.bare()) credit_ = std::max(0.0, credit_ - kIdle * periods);
}

bool Contest::is_among_claims() const {
  return competes() && throughput_.lasting_loss() > kLossAmongClaims && !overflows_.is_shallow(law_);
}

// A flow that was computing when the others emptied the queue must not begin their contest again.
bool Contest::has_missed_the_end() const {
  if (law_.is_fast() && throughput_.lasting_loss() < kLossAmongFastClaims) return false;
  return overflows_.is_deep(law_) && is_among_claims() && law_.least < kLeastFull * overflows_.buffer();
}

void Contest::on_emptied(Seconds residue) {
  if (!competes() && overflows_.is_calm() && (is_settled() || overflows_.buffer() == Seconds{}))
    trust_ += kTrustGain * (1 - trust_);
  if (overflows_.is_deep(law_) && is_among_claims() && residue < Drain::short_queue(law_)) credit_ = 0;
  if (is_settled() && residue < Drain::short_queue(law_)) overflows_.on_emptied(law_);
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

// TCP that its host holds just below the link's rate leaves the rest to the flow, so drains succeed and nothing is
// lost. On slower links, the flows' own few packets make drains as slow.
void Contest::count_slow_drain(bool was_slow) {
  const bool counts = was_slow && law_.is_fast() && !competes() && !has_own_class_ &&
                      throughput_.mean() * busy_flows_ < law_.peak * kShared;
  slow_drains_ = counts ? slow_drains_ + 1 : slow_drains_ / 2;
  if (slow_drains_ < kSlowDrains) return;
  slow_drains_ = 0;
  convict();
}

void Contest::count_overflow() {
  const Rate link = has_had_calm_burst_ && !has_competed_ ? law_.peak : claim_.link(law_);
  const Rate rate = std::max(throughput_.mean(), throughput_.latest(law_));
  if (competes() || has_own_class_ || rate > link * (overflows_.is_shallow(law_) ? kShared : kStarved)) return;
  if (!overflows_.count(law_)) return;
  trust_ *= kTrustKept;
  // A newcomer among claims sees their drains succeed, and would starve while it counted.
  // Across several trunks, the flows of one wide job that begin together look the same.
  const bool is_newcomer = law_.trunks == 1 && queued_trips_ > kCollidingTrips && !is_settled() && trust_ == 0 &&
                           law_.least > kOverflowInUsuals * law_.trunks * law_.usual();
  if (overflows_.take_proof(law_, trust_) || is_newcomer) convict();
}

void Contest::count_starvation(double periods) {
  const double part = throughput_.mean() * busy_flows_ / claim_.link(law_);
  if (has_own_class_ || !starvation_.on_timing(law_, packet_, part, periods)) return;
  trust_ *= kTrustKept;
  convict();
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
  const Rate kept = std::max(mean * drain_.kept(), std::min(mean / 2, law_.peak * kTrickle));
  // The law's pace rests on its estimate of the share, which a host that is short of cores inflates.
  return drain_.is_strict() ? std::clamp(pace, kept, std::max(kept, std::max(mean, throughput_.latest(law_)) / 2))
                            : std::max(pace, kept);
}

}  // namespace taketurns
