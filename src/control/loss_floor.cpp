#include "control/loss_floor.h"

#include <algorithm>
#include <utility>

namespace taketurns {
namespace {

// The floor is so much in each round trip, and a flow with less than this part of it is slow.
constexpr Bytes kFloorWindow{30'000};
constexpr double kSlowPartOfFloor = 0.2;
// A shorter round trip counts as the first. Beyond the second, the link may be slower than the floor.
constexpr Seconds kShortestFloorTrip{1e-3};
constexpr Seconds kLongestFloorTrip{12e-3};
// Without this much queue, on either way, the loss may be a policer's.
constexpr Seconds kOthersQueue{0.5e-3};
// A span has so many packets. At the floor it needs more, since whole batches are lost.
constexpr double kSlowSpan = 48;
constexpr double kGrantedSpan = 256;
// A slow one must lose this part, and one at the floor at most so much more.
constexpr double kUncuredLoss = 0.15;
constexpr double kAddedLoss = 0.3;
// Beyond this loss, no rise could show.
constexpr double kLockedOutLoss = 0.6;
// Flows that collide lose as much, but not in so many spans in a row.
constexpr int kLeastEvidence = 3;
constexpr Duration kGrant = std::chrono::seconds(2);
constexpr Duration kBar = std::chrono::seconds(2);

}  // namespace

Rate LossFloor::on_timing(Time now, Rate pace, Seconds trip, Seconds both_queues, double part) {
  const Rate floor = kFloorWindow * part / std::max(trip, kShortestFloorTrip);
  is_slow_in_a_queue_ = pace < floor * kSlowPartOfFloor && trip < kLongestFloorTrip && both_queues > kOthersQueue;
  if (is_granted_ && now >= until_) set_grant(false, now, {});
  return is_granted_ ? floor : Rate();
}

void LossFloor::on_outcome(double packets, bool is_lost, Time sent, Time now) {
  if (sent < counts_from_) return;
  span_.packets += packets;
  span_.lost += is_lost ? packets : 0;
  span_.slow += is_slow_in_a_queue_ ? packets : 0;
  if (span_.packets < (is_granted_ ? kGrantedSpan : kSlowSpan)) return;
  const Span span = std::exchange(span_, {});
  const double loss = span.lost / span.packets;
  if (is_granted_) {
    if (loss <= slow_loss_ + kAddedLoss) return;
    evidence_ = 0;
    return set_grant(false, now, kBar);
  }
  if (span.slow <= span.packets / 2 && evidence_ >= kLeastEvidence && loss > kUncuredLoss) return;  // It is slowing.
  const bool counts = loss > kUncuredLoss && loss < kLockedOutLoss && span.slow > span.packets / 2;
  evidence_ = counts ? evidence_ + 1 : loss > kUncuredLoss / 2 ? std::max(evidence_ - 1, 0) : 0;
  if (!counts || evidence_ < kLeastEvidence || now < until_) return;
  evidence_ = kLeastEvidence + 1;
  slow_loss_ = loss;
  set_grant(true, now, kGrant);
}

void LossFloor::set_grant(bool is_granted, Time now, Duration time) {
  is_granted_ = is_granted;
  until_ = now + time;
  counts_from_ = now;
  span_ = {};
}

}  // namespace taketurns
