#include "control/turn_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

// A solo time is the time that a burst would take alone. Traffic without bursts has a weight of 1.
// journal/wide-jobs.md has the trials behind these constants.

// The weight grows as a power of the part that is done plus a start, so that overlapping bursts slide apart. It grows
// most at first, since all that a burst has at its end is what another's floor must match.
constexpr double kProgressPower = 3.1;
constexpr double kProgressStart = 0.3;
// Halfway through, the weight is the square of this many seconds over the solo time. Short bursts then pass long ones,
// which costs those little.
constexpr double kUsualSolo = 0.075;
// With less than the first, long bursts would sink into the hosts' noise. The second bounds tiny bursts' queue.
constexpr double kLeastSizeWeight = 0.38;
constexpr double kMostSizeWeight = 40;
// With the factor for its trunks, it is also at most this over the part of its time for which the job sends. So one
// that never pauses, or cuts its bursts small, cannot always be first, and a crowd cannot lift itself.
constexpr double kIncome = 1.7;
// Bytes that can wait while their job computes have this part of their weight, so they keep their order.
constexpr double kOverlappedPart = 0.1;

// A burst that has waited has up to this much more weight, on which the bound rests. More starves `fair` traffic.
constexpr double kMostFloor = 4.5;
// It has half of that once it has lost so many solo times, and next to nothing while it waits for one like itself.
constexpr double kFloorWait = 1;
constexpr double kFloorPower = 5;
// Its logarithm falls by this much along the burst, or a late one would end by starving the short ones.
constexpr double kFloorSlope = 1;
// A long burst has its floor all the time, and a short one only after its wait. So from this many seconds on the floor
// has a limit, which falls to the second. A first burst's solo time may be only that of its share.
constexpr double kLongSolo = 0.3;
constexpr double kLongFloor = 2.2;
// An opening is short, so it may meet a neighbour's weight at its peak. Its floor is this many times as high, and comes
// so many solo times sooner.
constexpr double kOpeningFloor = 2;
constexpr double kOpeningHaste = 0.3;

// A job is as fast as its slowest flow, so the logarithm of a weight falls by this much for a whole burst's lead over
// that one, and that of the floor by this much more. With less, wide jobs take long to find their turns.
constexpr double kLeadSlope = 22;
constexpr double kFloorLeadSlope = 48;
constexpr double kMostLead = 0.22;
// A receiver may report on other work, such as an upload. So a flow that leads by this much after so many solo times
// has its whole floor, until a burst has no such lead at this point. Reports cease at the very end.
constexpr double kVainLead = 0.05;
constexpr double kVainWait = 2.5;
constexpr double kLastLeadAt = 0.95;
// Of the lead that flows with parts of one bid usually have, this much does not count. It is a mean of so many acks.
constexpr double kForgivenLead = 0.7;
constexpr double kUsualLeadAcks = 10;

// A flow meets the sum of its trunks' queues. Its weight grows as this power of their number, which is pure gain where
// only one is busy. Its floor makes up for the rest once it has lost this part of its time.
constexpr double kPathPower = 0.9;
constexpr double kBorneLack = 0.7;
// Its turn does so from this many solo times on, and only toward its end, so that it stays behind those ahead of it.
constexpr double kBorneLoss = 0.15;
// Bursts below this many seconds do so less, since a crowd of them would only overflow the buffers.
constexpr double kShortSolo = 0.06;

// Until a rate has been measured, the weight is 1. It grows toward the floor's if that takes longer than this.
constexpr Seconds kUsualMeasuring{0.01};
// As its first burst begins, a job counts its lost time as if its rate alone were this many times its best. That fades
// over this part of the burst.
constexpr double kFirstGuess = 4;
constexpr double kGuessedPart = 0.6;
// Later it does so after a burst that has lost this many solo times, by what a sprint of this weight leaves to others
// at the price that the burst paid, but at most by the last factor.
constexpr double kDoubtingLoss = 0.7;
constexpr double kUsualSprint = 16;
constexpr double kMostLaterGuess = 2;
// It does not if its NIC is less than this many times as fast as its best. Its floor would starve `fair` traffic.
constexpr double kDoubtfulRoom = 1.3;

// A sprint adds this weight. A multiple of a starved burst's own would be too little.
constexpr double kSprintWeight = 25;
// A burst may sprint once it has lost so many solo times and has at most this much left, where that changes no order.
constexpr double kSprintLoss = 0.4;
constexpr double kSprintPart = 0.25;
constexpr double kSprintPartTrips = 60;
// A first burst may at any point, once it seems to have lost this many.
constexpr double kFirstSprintLoss = 0.6;
// A burst of fewer round trips would be over before its sprint could act.
constexpr double kLeastSprintingTrips = 20;
// This much of a NIC's rate is payload. A job that is within the second factor of that has nothing to find.
constexpr double kPayloadPart = 0.95;
constexpr double kLeastRoomInNic = 1.2;

double time_lost(const BurstProgress& burst, Seconds solo, const FlowFacts& flow) {
  return std::max(0.0, (burst.age - flow.round_trip) / (solo + flow.round_trip) - burst.fraction());
}

/// Where one flow stands in a burst.
struct Position {
  Position(const BurstProgress& burst, const FlowFacts& flow, double job, double rate_over_best)
      : solo(burst.solo_time),
        trip(flow.round_trip / solo),
        own(burst.fraction()),
        done(std::min(job, own)),
        lead(std::min(own - job, kMostLead)),
        lost(time_lost(burst, solo / rate_over_best, flow)) {}

  Seconds solo;
  double trip;  // In solo times.
  double own;   // The part of its bytes that it has delivered,
  double done;  // and the same for its job, if that is less.
  double lead;
  double lost;  // In solo times.
};

// `rest` is the factor that would make up for a queue on every trunk.
double for_trunks(double lack, double rest) { return std::clamp(lack * lack, 1.0, rest); }

double turn_weight(const Position& at, double most_by_size, double rest) {
  const double by_size = std::clamp(std::pow(kUsualSolo / at.solo.count(), 2), kLeastSizeWeight, kMostSizeWeight);
  return std::min(by_size, std::max(most_by_size, kLeastSizeWeight)) *
         std::pow((at.done + kProgressStart) / (0.5 + kProgressStart), kProgressPower) *
         std::pow(for_trunks(at.lost / kBorneLoss, rest), at.done);
}

double floor_weight(const Position& at, double rest) {
  const double late = std::pow(at.lost / kFloorWait, kFloorPower);
  return kMostFloor * late / (1 + late) *
         std::exp(-kFloorSlope * (at.done - 0.5) - kFloorLeadSlope * std::max(at.lead, 0.0)) *
         for_trunks(at.lost / (kBorneLack * (at.own + 0.25)), rest);
}

double most_floor(const Position& at) {
  return std::max(kLongFloor, kMostFloor * std::exp(kFloorSlope / 2) * kLongSolo / at.solo.count());
}

}  // namespace

// A job that is born beside others has measured only its share, so its floor would come late.
double TurnPolicy::rate_over_best(double done, const FlowFacts& flow) const {
  const double later = last_.lost > kDoubtingLoss && room_in_nic(flow) > kDoubtfulRoom
                           ? 1 / std::max(1 - last_.spent / kUsualSprint, 1 / kMostLaterGuess)
                           : 1;
  const double guess = weighed_ > 1 ? later : std::pow(kFirstGuess, std::max(0.0, 1 - done / kGuessedPart));
  return std::min(guess, std::max(1.0, room_in_nic(flow)));
}

// The rate alone is at most this many times the best one.
double TurnPolicy::room_in_nic(const FlowFacts& flow) const {
  return flow.stated > Rate() ? flow.stated * kPayloadPart / bursts_.best_rate() : kFirstGuess;
}

bool TurnPolicy::sprints(double done, double lost, double trip, const FlowFacts& flow) {
  const bool is_due = (weighed_ == 1 && lost > kFirstSprintLoss) ||
                      (lost > kSprintLoss && 1 - done < std::min(kSprintPart, kSprintPartTrips * trip));
  return is_due && kLeastSprintingTrips * trip < 1 && room_in_nic(flow) > kLeastRoomInNic &&
         sprint_.is_on(bursts_.best_rate(), flow.round_trip, flow.now) && flow.has_room;
}

// Flows with small parts of a bid scatter by chance, so nearly all lead the slowest. If they only yielded, the job's
// bid would shrink along its burst. So they go by a point among them, and those behind it gain, up to a whole bid.
double TurnPolicy::job_position(double own, const FlowSplit& split, Time now) {
  const double slowest = std::min(job_.slowest(now), own);
  usual_lead_ += (own - slowest - usual_lead_) / kUsualLeadAcks;
  const double room = std::max(0.0, -std::log(split.part * split.bid)) / kLeadSlope;
  return slowest + std::min(kForgivenLead * usual_lead_, room);
}

Share TurnPolicy::share_of(const Params& params, const BurstPart& part, const FlowFacts& flow) {
  const double path = std::pow(flow.trunks, kPathPower);
  Share share{.part = bursts_.bid_part() * part.split.part * part.split.bid * path,
              .burst = bursts_.progress(part),
              .burst_number = bursts_.begun(),
              .trunks = flow.trunks,
              .busy_flows = bursts_.busy_flows()};
  if (is_flat_ || !share.burst) return share;
  const double all_trunks = std::pow(flow.trunks, params.steepness) / path;
  if (share.burst->solo_time == Duration{}) {
    share.urgency = std::log(for_trunks(share.burst->age / kUsualMeasuring, kMostFloor * all_trunks));
    return share;
  }
  if (present_.number != share.burst_number) {
    last_ = std::exchange(present_, {.number = share.burst_number});
    ++weighed_;
    leads_in_vain_ &= last_.lead > kVainLead;
  }
  present_.lost = time_lost(*share.burst, share.burst->solo_time, flow);
  const double guess = rate_over_best(share.burst->fraction(), flow);
  const Position at(*share.burst, flow, job_position(share.burst->fraction(), part.split, flow.now), guess);
  const double rest = std::max(1.0, all_trunks * std::min(1.0, std::pow(at.solo.count() / kShortSolo, 2)));
  // In its first burst, a job has not yet shown that it pauses.
  const double alone = share.burst_number > 1 ? bursts_.duty() + 1e-9 : 1;
  const double duty = alone * (1 + last_.lost) / (1 + alone * last_.lost);
  // Between racks nearly every path has two trunks, so only further ones count.
  const double turn = turn_weight(at, kIncome / (duty * std::pow(std::max(1, flow.trunks - 1), kPathPower)), rest);
  const double floor = weighed_ > 1 ? std::min(floor_weight(at, rest), rest * most_floor(at)) : floor_weight(at, rest);
  double weight = share.burst->overlapped ? kOverlappedPart * turn : turn + floor;
  present_.spent +=
      weight * std::max(0.0, (share.burst->age - std::exchange(present_.age, share.burst->age)) / at.solo);
  if (!share.burst->overlapped && sprints(at.done, at.lost, at.trip, flow)) weight += kSprintWeight * rest;
  const double lead_slope = kLeadSlope * std::lerp(1.0, params.unsteady_lead, unsteadiness(params, flow.noise));
  share.urgency = std::log(weight) - lead_slope * at.lead;
  if (at.own < kLastLeadAt) present_.lead = at.lead;
  leads_in_vain_ |= at.lead > kVainLead && present_.lost + at.own > kVainWait;
  if (leads_in_vain_ && !share.burst->overlapped)
    share.urgency = std::max(share.urgency, std::log(floor_weight(Position(*share.burst, flow, at.own, guess), rest)));
  // An opening has only a floor. With a short burst's turn too, each step of a follower would pass the leader.
  if (const auto opening = bursts_.opening()) {
    Position early(*opening, flow, opening->fraction(), guess);
    early.lost += kOpeningHaste;
    share.urgency = std::max(share.urgency, std::log(kOpeningFloor * floor_weight(early, rest)));
  }
  return share;
}

}  // namespace taketurns
