#include "control/drain.h"

namespace taketurns {
namespace {

// The period is the longer of so many quiet levels and so many empty round trips. With less, drains cost the turns.
constexpr double kPeriodInLevels = 95;
constexpr double kPeriodInTrips = 5;
// On a slow link it is at least this many small packets, or the weights would have no time to act between drains.
constexpr double kPeriodInPackets = 250;
// A competing flow's is this many times as long, and so many queues longer.
constexpr double kCompetingPeriod = 1.5;
constexpr double kCompetingQueues = 6;
// Behind fewer levels than this nobody starves, so it is up to this many times as long.
constexpr double kEasyLevels = 5;
constexpr double kMostEase = 5;
// A flow that has paused for this part of a period resumes at most this far into one, so a short burst never waits.
constexpr double kLetGo = 0.25;
constexpr double kPhaseAfterPause = 0.6;

// A queue is short below about a quiet level, this part of a noisy one, or two packets.
constexpr double kShortInQuietLevels = 1.05;
constexpr double kShortInLevels = 0.7;
// A flow joins the others' drain when the queue falls to this part of its top,
constexpr double kFall = 0.45;
// or among claims to this part, since one of several cannot lower it further.
constexpr double kSlightFall = 0.8;
// So does a flow from this part of its period on, if another has shortened the queue alone just before it came due.
// That could go on for ever, and a latecomer would never see the empty path.
constexpr double kNearlyDue = 0.85;
// This part counts as short, since a slow flow times few packets. A claim was most of the queue itself.
constexpr double kDeepFall = 0.35;
constexpr double kDeepFallOfClaim = 0.15;
// A queue that falls to this part in a round trip is still draining.
constexpr double kStepDown = 0.85;
// When all flows yield, its last half takes fewer round trips than this.
constexpr double kSlowTrips = 3;
// The queue stays short for this many round trips, so that every flow sees it.
constexpr double kLinger = 1.5;
// Flows see it differently by a batch or two. So only this many times a short queue is proof, or this many after a
// loss.
constexpr double kMargin = 1.9;
constexpr double kMarginAfterLoss = 1.2;
// Neighbours measure unlike noise, and hold up to this many times what it adds to the flow's own level.
constexpr double kNoisyMargin = 2;

// TCP that sends both ways moves its queue from one way to the other and back. So a fall is none if the round trip fell
// by less than this part of it, and the two queues have held so many levels for so many round trips.
constexpr double kMoved = 0.5;
constexpr double kBothWaysLevels = 4;
constexpr double kBothWaysQuietLevels = 50;
constexpr double kBothWaysTrips = 8;

// Flows that are in step empty a queue within this part of a period.
constexpr double kOverdue = 0.2;
// After this part the law no longer sets the pace. Sooner, that slows short bursts on long paths.
constexpr double kStrict = 0.6;
// A drain waits for so many periods: of a competing flow, and of others. Those wait up to so many more if they trust
// their neighbours.
constexpr double kCompetingPatience = 0.25;
constexpr double kPatience = 1.1;
constexpr double kTrustingPatience = 2.5;

// A flow keeps this part of its rate in a drain, and half of that after so many round trips.
constexpr double kKept = 0.55;
constexpr double kTripsToHalve = 8;
// A competing flow keeps these parts, alone and among other claims.
constexpr double kKeptOfClaim = 0.8;
constexpr double kKeptAmongClaims = 0.5;

double ease(Seconds level, Seconds queue) {
  return std::clamp(std::pow(kEasyLevels * level / std::max(queue, level), 2), 1.0, kMostEase);
}

}  // namespace

Seconds Drain::period(const LawView& law) {
  const Seconds of_packets = std::min<Seconds>(
      kPeriodInPackets * law.packet_time, Bytes(1500) * kPeriodInPackets / (law.peak + Rate::bits_per_second(1e6)));
  return std::max({kPeriodInLevels * law.quiet_level, kPeriodInTrips * (law.rest + law.level), of_packets});
}

Seconds Drain::short_queue(const LawView& law) {
  return std::max({kShortInQuietLevels * law.quiet_level, kShortInLevels * law.level, 2 * law.packet_time});
}

double Drain::kept() const {
  if (stance_.competes) return stance_.is_among_claims ? kKeptAmongClaims : kKeptOfClaim;
  return kKept / height_ / (1 + trips_ / kTripsToHalve);
}

bool Drain::is_overdue() const { return is_draining_ && is_due_ && phase_ > kOverdue; }

bool Drain::is_strict() const { return is_overdue() && phase_ > kStrict && stance_.is_calm && !stance_.competes; }

void Drain::on_resume(double paused) {
  const bool has_let_go = paused > kLetGo && !stance_.competes;
  const double phase = std::min(is_draining_ ? 1 : phase_, has_let_go ? kPhaseAfterPause : 1);
  end(Time::min());
  phase_ = phase;
}

void Drain::end(Time now) {
  is_draining_ = false;
  ended_ = now;
  top_ = {};
  phase_ = 0;
}

std::optional<Drain::Result> Drain::on_timing(const LawView& law, const Stance& stance) {
  stance_ = stance;
  height_ = std::max(1.0, law.least / (law.trunks * law.usual()));
  phase_ += law.elapsed / own_period(law);
  stood_both_ways_ = law.both_ways < std::max(kBothWaysLevels * law.level, kBothWaysQuietLevels * law.quiet_level)
                         ? 0
                         : stood_both_ways_ + law.elapsed / law.trip;
  top_trip_ = top_ > Seconds{} ? std::max(top_trip_, law.trip) : law.trip;
  if (is_draining_) return goes_on(law) ? std::nullopt : conclude(law);
  wait(law);
  return std::nullopt;
}

// Behind an unusual queue a drain is due sooner. Each flow of a crowd has few packets in flight, so a crowd is slow to
// drain.
Seconds Drain::own_period(const LawView& law) const {
  if (stance_.competes) return kCompetingPeriod * period(law) + kCompetingQueues * std::max(law.least, Seconds{});
  return period(law) * (is_draining_ ? std::cbrt(law.slowness())
                                     : (stance_.is_calm ? ease(law.level, law.least) : 1) / (height_ * height_));
}

// The queues of hashed paths or of many trunks rise and fall apart, so each dip would look like another flow's drain,
// and none would empty all.
void Drain::wait(const LawView& law) {
  const bool is_vain = (law.trunks > 2 || (law.is_hashed && stance_.is_calm)) && !stance_.competes &&
                       law.least < law.trunks * law.usual() * law.slowness();
  if (law.least < short_queue(law) || is_vain) {
    has_just_missed_ |= phase_ > kNearlyDue && !is_vain;
    if (!stance_.competes) phase_ = 0;
    top_ = {};
    return;
  }
  if (ended_ < law.sent - to_duration(law.trip / 2)) top_ = std::max(top_, std::min(law.queue, law.least));
  const bool is_eager = stance_.is_among_claims || (has_just_missed_ && phase_ > kNearlyDue);
  if (phase_ < 1 && law.queue >= (is_eager ? kSlightFall : kFall) * top_) return;
  is_draining_ = true;
  has_just_missed_ &= phase_ < 1;
  is_due_ = phase_ >= (stance_.competes ? 0.5 : 1);
  if (is_due_) phase_ = 0;
  trips_ = falling_trips_ = 0;
  trip_fall_ = {};
  top_ = std::max(top_, law.queue);
  least_ = step_from_ = law.queue;
  has_fallen_ = false;
  waits_from_ = emptied_ = kNever;
}

// The queues of several trunks seldom empty together. One that a claim overflows outweighs the rest.
bool Drain::is_of_trunks(const LawView& law) const {
  if (stance_.competes && !stance_.is_calm) return false;
  return law.trunks > 1 && least_ < (law.trunks - 1) * law.usual() * law.slowness();
}

bool Drain::has_only_moved(const LawView& law) const {
  return stood_both_ways_ > kBothWaysTrips && top_ > kBothWaysLevels * law.level &&
         trip_fall_ < kMoved * (top_ - least_);
}

bool Drain::is_proof(const LawView& law) const {
  const bool is_wary = stance_.competes || !stance_.is_calm;
  const Seconds of_noise = stance_.competes ? Seconds{} : kNoisyMargin * (law.level - law.quiet_level);
  return least_ >
         std::max(short_queue(law) * (is_wary ? kMarginAfterLoss : kMargin * std::sqrt(law.slowness())), of_noise);
}

double Drain::patience(const LawView& law) const {
  if (!is_due_ || is_of_trunks(law) || !is_proof(law)) return 0;
  if (stance_.competes) return kCompetingPatience;
  return kPatience * ease(law.level + kNoisyMargin * (law.level - law.quiet_level), least_) +
         kTrustingPatience * stance_.trust;
}

bool Drain::goes_on(const LawView& law) {
  trips_ += law.elapsed / law.trip;
  least_ = std::min(least_, law.least);
  trip_fall_ = std::max(trip_fall_, top_trip_ - law.trip);
  top_ = std::max(top_, std::min(law.queue, law.least));
  if (phase_ >= patience(law)) waits_from_ = std::min(waits_from_, law.now);
  if (!has_fallen_) step_from_ = std::max(step_from_, law.queue);
  if (law.queue < kStepDown * step_from_) {
    has_fallen_ = true;
    step_from_ = law.queue;
    // A neighbour with a longer round trip takes longer for each step. TCP's queue steps down after a loss.
    const Seconds slower = stance_.is_calm && !stance_.competes ? period(law) / 2 : Seconds{};
    waits_from_ = std::max(waits_from_, law.sent + to_duration(slower));
  }
  const Seconds low = std::max(short_queue(law), (stance_.competes ? kDeepFallOfClaim : kDeepFall) * top_);
  if (emptied_ == kNever) falling_trips_ = law.least > 2 * low ? 0 : falling_trips_ + law.elapsed / law.trip;
  if (law.least < low) emptied_ = std::min(emptied_, law.now);
  const bool waits = law.sent - to_duration(law.trip) <= waits_from_;
  if (emptied_ == kNever) return waits;
  if (stance_.is_among_claims && waits && least_ > short_queue(law)) emptied_ = law.now;
  return law.now - emptied_ < kLinger * law.trip;
}

std::optional<Drain::Result> Drain::conclude(const LawView& law) {
  const double phase = phase_;
  const bool has_waited = phase >= patience(law);
  const bool has_moved = emptied_ != kNever && has_only_moved(law);
  end(law.now);
  if (has_moved) return Result{.is_held = true, .residue = law.both_ways};
  if (emptied_ != kNever) return Result{.was_slow = falling_trips_ > kSlowTrips, .residue = least_};
  if (!is_due_) {
    phase_ = phase;
    return std::nullopt;
  }
  if (is_of_trunks(law)) return Result{.residue = least_};
  // The level moves, so a queue may seem proof only once the flow has ceased to wait.
  if (!is_proof(law) || !has_waited) return std::nullopt;
  return Result{.is_held = true, .residue = least_};
}

}  // namespace taketurns
