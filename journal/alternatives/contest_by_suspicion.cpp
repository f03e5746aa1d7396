// A listing: the contest as a soft mean of many signs, which lifted the level. See ../hard-drain-test.md.

// contest.cpp
#include "control/contest.h"

#include <algorithm>
#include <cmath>

namespace taketurns {
namespace {

// The period is this time, so many quiet levels, and three round trips.
constexpr Seconds kLeastPeriod{0.002};
constexpr double kPeriodInLevels = 110;
// A longer burst gets no more patience, since flows that began behind a queue need a drain to learn the empty path.
constexpr Seconds kLongestSolo{0.2};
// Doubt takes this part off the patience, the period and the wait for other flows.
constexpr double kHaste = 0.45;
// A drain waits for so many round trips, and must leave at most this part of one trunk's queue. Beside TCP each round
// trip costs the flow its share, and most of the queue is the flow's own.
constexpr double kTripsToDrain = 3.7;
constexpr double kTripsBesideTcp = 1.6;
constexpr double kDrained = 0.22;
constexpr double kDrainedBesideTcp = 0.12;
// A stubborn drain sends this part of what an empty path would carry.
constexpr double kDepth = 0.7;

// A flow with this part of its peak rate has the link nearly to itself.
constexpr double kMostOfLink = 0.7;
// In a first burst beside TCP, the peak is only the flow's share. The link is taken to be this many times as fast.
constexpr double kFirstLink = 2.3;
// A burst is slow from so many solo times on, and too short for drains up to so many round trips.
constexpr double kSlow = 1.35;
constexpr double kFewTrips = 12;

// Loss is counted in windows, and is recent for this many round trips.
constexpr double kLossMemory = 20;
constexpr double kCleanLoss = 0.003;
constexpr double kOneOverflow = 0.1;

}  // namespace

void Contest::on_resume(Time now) {
  drain_.on_resume(now, strength() > 0.5);
  has_paused_ = true;
  delivered_ = {};
}

void Contest::on_timing(const FlowSample& flow, const LawView& law) {
  const Seconds step = std::min<Seconds>(law.now - std::exchange(law_, law).now, 2 * law.trip);
  packet_ = flow.packet;
  busy_flows_ = flow.share.busy_flows;
  const double trips = law.elapsed / law.trip;
  delivered_ = delivered_ * std::exp(-trips);
  recent_loss_ = recent_loss_ > 1e-6 ? recent_loss_ * std::exp(-trips / kLossMemory) : 0;
  if (!drain_.is_draining()) rate_ = std::min(law.share, (delivered_ * 1.5 + packet_) / law.trip);
  best_rate_ = std::max(best_rate_, rate_);
  open(flow);

  // A burst that waits for less than its solo time is only taking its turn.
  const std::optional<BurstProgress>& burst = flow.share.burst;
  const Seconds solo =
      burst && burst->solo_time > Duration{} ? std::min<Seconds>(burst->solo_time, kLongestSolo) : kLongestSolo;
  const Seconds patience =
      suspicion_.is_aroused() ? Seconds{} : params_.drain_patience * solo * (1 - kHaste * suspicion_.doubt());
  const double part = std::min(part_of_peak(law.share) / link_in_peaks(), 1.0);
  const double lack = 1 - part / params_.contest_share;
  lost_ = lack > 0 ? lost_ + (1 - part) * law.elapsed : lost_ * std::exp(-law.elapsed / solo);
  took_ += step;
  is_slow_ = burst && took_ > kSlow * solo && took_ < kFewTrips * law.trip;

  const double periods = law.elapsed / usual_period();
  if (lack <= 0 && law.least < law.high() && !drain_.is_draining()) suspicion_.on_short_queue(periods, law);
  is_late_ = lack > 0 && lost_ > 1.2 * patience && !has_own_class_;
  if (is_late_) suspicion_.on_starved(lack * periods / law.trunks, law);
  // In its first burst, a flow beside TCP takes its share for the link, and so cannot tell that it is late.
  if (const auto drain = drain_.on_timing(law, terms(burst_number_ > 1 ? patience : Seconds{}))) weigh(*drain);
}

void Contest::open(const FlowSample& flow) {
  const bool has_paused = std::exchange(has_paused_, false);
  if (std::exchange(burst_number_, flow.share.burst_number) == flow.share.burst_number) return;
  if (has_paused && is_slow_ && !has_drained_ && law_.least > law_.high() && !has_own_class_)
    suspicion_.on_slow_opening(law_);
  has_drained_ = false;
  lost_ = took_ = {};
}

Seconds Contest::usual_period() const {
  return kLeastPeriod + kPeriodInLevels * law_.quiet_level + 3 * (std::max(law_.queue, Seconds{}) + law_.rest);
}

// Each drain costs a flow beside TCP its share for a while, which one with most of the link can spare.
Drain::Terms Contest::terms(Seconds patience) const {
  const double strong = strength();
  const double haste = kHaste * suspicion_.doubt();
  const double rare = part_of_peak(rate_) < kMostOfLink ? params_.contest_trips * strong * strong : 0;
  return {.period = std::max(usual_period() * (1 - haste * (1 - strong)) + rare * law_.trip, patience),
          .trips = std::lerp(kTripsToDrain, kTripsBesideTcp, std::max(strong, haste)),
          .fall = std::lerp(1 - (1 - kDrained) / std::sqrt(law_.trunks), kDrainedBesideTcp, strong * strong),
          .reluctance = strong};
}

// A delay that is the same after two drains, and between them has left the flow its rate, is no queue.
void Contest::weigh(const Drain::Result& drain) {
  const bool is_held = drain.queue == Drain::Result::Queue::held;
  const bool is_clean = recent_loss_ < kCleanLoss;
  const Seconds change = abs(drain.residue - std::exchange(last_residue_, drain.residue));
  const bool had_link = part_of_peak(std::exchange(best_rate_, {})) > kMostOfLink;
  if (is_held && is_clean && change < drain.residue / 10 + law_.bare() && (had_link || has_own_class_)) {
    route_has_grown_ = true;
    last_residue_ = {};
    suspicion_.fade(0);
  } else if (!has_own_class_) {
    suspicion_.on_drain(drain, is_clean, law_);
  }
  has_drained_ |= !is_held && drain.was_due;
}

// TCP cannot keep a buffer full while it loses heavily, so such loss comes from flows that outbid each other.
void Contest::on_outcome(const Outcome& packets) {
  if (packets.fate == Fate::delivered) delivered_ += packets.size;
  if (packets.fate != Fate::lost) return;
  const double part = packets.size / std::max({delivered_, law_.share * law_.trip, law_.peak * (law_.trip / 5),
                                               packet_ * 6, packets.size});
  if (is_late_ && recent_loss_ < kOneOverflow) suspicion_.on_overflow();
  recent_loss_ += part;
  suspicion_.fade(std::exp(-params_.flood_fade * part * recent_loss_));
}

Seconds Contest::level() const { return params_.contest_level * std::sqrt(strength()) * suspicion_.queue(); }

Rate Contest::least_share() const {
  return law_.peak * (link_in_peaks() * strength() * params_.contest_share / busy_flows_);
}

double Contest::link_in_peaks() const { return burst_number_ > 1 ? 1 : kFirstLink; }

// The law drains by its pace, but may overrate its share behind a full buffer. A window for the empty path cannot.
Allowance Contest::shape(Allowance of_law) const {
  if (!drain_.is_draining()) return of_law;
  of_law.probe_interval = std::min(of_law.probe_interval, to_duration(law_.trip / 6));
  if (!drain_.is_stubborn()) return of_law;
  const Rate rate = rate_ * kDepth;
  of_law.window = rate * law_.rest + Bytes(1);
  // Any window lets one packet go, and one from each of a large crowd fills a buffer.
  of_law.rate = of_law.window < packet_ ? rate * std::min(1.0, law_.rest / law_.trip) : rate;
  of_law.bridge = {};
  return of_law;
}

}  // namespace taketurns

// drain.cpp
#include "control/drain.h"

#include <algorithm>
#include <cmath>

namespace taketurns {
namespace {

// A queue that falls to this part of its top is being drained. The nearer a flow's own drain is, the less it needs.
constexpr double kFall = 0.7;
constexpr double kFallWhenDue = 0.9;
constexpr double kDeeperFall = 0.3;  // TCP's queue falls at each overflow.

// Flows count their periods alike, but not exactly. From this part of one on, a drain that a flow joins is its own.
constexpr double kNearlyDue = 0.65;
// A flow that only follows a fall waits for at most this many round trips.
constexpr double kTripsToFollow = 2.5;
// The queue stays empty for this part of its former length, since a slow flow times few packets in a round trip.
constexpr double kLinger = 0.2;

}  // namespace

void Drain::on_resume(Time now, bool keeps_phase) {
  is_draining_ = has_drained_ = false;
  top_ = {};
  ended_ = now;
  if (!keeps_phase) waited_ = {};
}

std::optional<Drain::Result> Drain::on_timing(const LawView& law, const Terms& terms) {
  waited_ += law.elapsed;
  if (!is_draining_) {
    wait(law, terms);
    return std::nullopt;
  }
  const std::optional<Result::Queue> queue = fall(law, terms);
  if (!queue) return std::nullopt;
  is_draining_ = false;
  has_drained_ = true;
  ended_ = law.now;
  top_ = {};
  const bool is_held = queue == Result::Queue::held;
  if (is_held && !is_due_ && terms.reluctance == 0) return std::nullopt;
  waited_ = {};
  return Result{*queue, is_due_, is_held ? least_ : Seconds{}};
}

void Drain::wait(const LawView& law, const Terms& terms) {
  if (law.least < law.high()) {
    waited_ = {};
    top_ = std::min(top_, law.queue);
  }
  if (law.sent - ended_ > law.trip / 2) top_ = std::max(top_, law.queue);
  const double phase = waited_ / terms.period;
  const double fall = std::lerp(kFall, kFallWhenDue, phase) - kDeeperFall * terms.reluctance;
  if (phase < 1 && (top_ < law.high() || law.queue > fall * top_)) return;
  is_draining_ = true;
  is_due_ = phase >= kNearlyDue;
  began_ = law.now;
  lasted_ = {};
  entry_trip_ = law.trip;
  top_ = std::max(top_, law.queue);
  least_ = fallen_to_ = law.queue;
  fell_ = Time::min();
  emptied_ = Time::max();
}

// A drain goes on for as long as the queue keeps falling.
std::optional<Drain::Result::Queue> Drain::fall(const LawView& law, const Terms& terms) {
  lasted_ = law.now - began_;
  least_ = std::min(least_, law.least);
  if (law.queue < kFall * fallen_to_) {
    fallen_to_ = law.queue;
    fell_ = law.sent;
  }
  if (least_ < std::max(law.bare(), terms.fall * top_)) {
    emptied_ = std::min(emptied_, law.now);
    if (is_due_ && law.now - emptied_ < kLinger * top_) return std::nullopt;
    return least_ < law.bare() ? Result::Queue::bare : Result::Queue::fallen;
  }
  const bool has_waited =
      law.sent - began_ > (is_due_ ? terms.trips : std::min(terms.trips, kTripsToFollow)) * entry_trip_;
  return has_waited && fell_ < law.sent - to_duration(law.trip) ? std::optional(Result::Queue::held) : std::nullopt;
}

}  // namespace taketurns

// suspicion.cpp
#include "control/suspicion.h"

#include <algorithm>
#include <cmath>

namespace taketurns {
namespace {

// A belief has no effect up to the first of these, and its full effect from the second on.
constexpr double kSlight = 0.22;
constexpr double kSure = 0.9;

// The weight of one drain in the means, with full trust and with none.
constexpr double kRise = 0.2;
constexpr double kRiseInDoubt = 0.7;
constexpr double kSink = 0.5;
constexpr double kSinkInDoubt = 0.2;
// Taketurns flows seldom hold a very long queue, so each level that stays adds this to a rise.
constexpr double kRisePerLevel = 0.01;

// What the weaker signs count for, beside a drain.
constexpr double kFallen = 0.55;
constexpr double kSlowOpening = 0.8;
constexpr double kStarved = 0.15;

// A drain that empties the queue earns this much trust if it was due, and this much if the flow only followed a fall.
constexpr double kTrustWhenDue = 0.3;
constexpr double kTrustByFall = 0.07;
// So much of it is kept after one that fails, and after an overflow.
constexpr double kTrustKept = 0.5;
constexpr double kTrustAfterOverflow = 0.75;

}  // namespace

double Suspicion::strength() const { return std::clamp((belief_ - kSlight) / (kSure - kSlight), 0.0, 1.0); }
bool Suspicion::is_aroused() const { return belief_ > kSlight; }

void Suspicion::on_drain(const Drain::Result& drain, bool is_clean, const LawView& law) {
  if (drain.queue == Drain::Result::Queue::held) {
    rise(drain.residue, 1, law);
    trust_ *= kTrustKept;
    return;
  }
  sink({}, drain.was_due || drain.queue == Drain::Result::Queue::bare ? 1 : kFallen);
  if (is_clean && drain.queue == Drain::Result::Queue::bare)
    trust_ += (drain.was_due ? kTrustWhenDue : kTrustByFall) * (1 - trust_);
}

// Behind a deep buffer, a burst lasts too few round trips for a drain.
void Suspicion::on_slow_opening(const LawView& law) { rise(law.least, kSlowOpening * std::max(doubt(), 0.3), law); }

// TCP that sends at the link's rate keeps whatever queue others add, and empties it at each overflow. Drains miss it.
void Suspicion::on_starved(double periods, const LawView& law) {
  const double weight = std::min(kStarved * doubt() * periods, 0.5);
  belief_ += weight * (1 - belief_);
  queue_ += 2 * weight * std::max(law.queue - queue_, Seconds{});
}

void Suspicion::on_short_queue(double periods, const LawView& law) {
  sink(std::clamp(law.least, Seconds{}, queue_), std::min(periods, 1.0));
}

void Suspicion::on_overflow() { trust_ *= kTrustAfterOverflow; }

void Suspicion::fade(double kept) {
  queue_ *= kept;
  belief_ *= kept;
}

// The queues of several trunks seldom empty together, so there a sign counts for less.
void Suspicion::rise(Seconds queue, double weight, const LawView& law) {
  const double gain =
      std::min(std::lerp(kRise, kRiseInDoubt, doubt()) + kRisePerLevel * queue / law.quiet_level, 1.0) / law.trunks;
  queue_ += weight * (queue > queue_ ? gain : std::lerp(kSink, kSinkInDoubt, doubt())) * (queue - queue_);
  belief_ += weight * gain * (1 - belief_);
}

// The means end at zero, and never become denormal numbers, which are slow.
void Suspicion::sink(Seconds queue, double weight) {
  const double gain = weight * std::lerp(kSink, kSinkInDoubt, doubt());
  queue_ += gain * (queue - queue_);
  belief_ -= gain * belief_;
  if (belief_ < 1e-3) fade(0);
}

}  // namespace taketurns
