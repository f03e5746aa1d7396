// The law of path-length.md with the terms that lost: age by length, a count of how far a burst is behind, and separate
// powers of the room. It is not built.
#include "control/urgency.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

constexpr double kPayloadShare = 0.96;
// A burst cannot be timed more finely than the queues that it meets.
constexpr double kBudgetsAllowed = 0.03;

// These terms add up to the logarithm of the tolerance that a flow wants.
constexpr double kBase = -6.04;

// Short bursts pass long ones. One of kSmallSeconds gets half of kSmall.
constexpr double kSmall = 3.51;
constexpr double kSmallSeconds = 0.028;
constexpr double kPart = 0.25;  // One of a worker's several flows gets more, since all of them must end.

// Progress widens the offset between like jobs. It is steep at a burst's start, where the order is decided, and again
// at its end.
constexpr double kEarly = 0.43;
constexpr double kEarlyStart = 0.087;
constexpr double kEarlyEnd = 0.5;
constexpr double kProgress = 0.73;
constexpr double kProgressEnd = 1.38;
// A long burst is still far from its end when a short one is near it.
constexpr double kRemaining = 0.66;
constexpr double kLeastRemaining = 0.0053;
constexpr double kUsualRemaining = 0.035;

constexpr double kAge = 0.63;           // The same at all of a job's workers, so all links agree on one order.
constexpr double kInherit = 0.75;       // Lifts a job that keeps losing.
constexpr double kMostInherited = 2.34;  // Slower than this is a crowd, in which lifting all lifts nobody.

// Running ahead of the job's slowest flow gains nothing. But a lead of a few round trips may be only late news.
constexpr double kAhead = 4.55;
constexpr double kNewsTrips = 3.72;

// Beside one competitor, fair sharing gives half the rate. A burst that has lately had less bids more as it ages.
constexpr double kSharedPace = 0.5;
constexpr double kStarved = 0.33;
constexpr double kStarvedWithAge = 0.44;
constexpr double kPaceMemory = 0.12;  // Of the burst's time alone.

// A flow pays the sum of the queues on its path, so it bears more on a longer one.
constexpr double kLength = 1.05;

constexpr double kStarvedWithLength = 0;
constexpr double kAgeWithLength = 0;
constexpr double kBehind = 0;
constexpr double kBehindWithLength = 0;
constexpr double kSlack = 0.2;
constexpr double kMostBehind = 0.6;
constexpr double kBehindPace = 0.5;
constexpr double kRoomWanted = 1;
constexpr double kRoomMost = 1;
constexpr double kRoomLeast = 1;
constexpr double kRoomSmall = 1;
constexpr double kLeast = 0.0077;  // Above the noise of real hosts.
// The limit leaves room in the buffer for overshoots. It is lower for short bursts, which come in crowds.
constexpr double kMost = 0.65;
constexpr double kMostWhenSmall = 1.22;
constexpr double kMostWithLength = 0.38;

}  // namespace

void Urgency::on_burst() {
  pace_ = kSharedPace;
  paced_age_ = {};
  paced_fraction_ = 0;
}

void Urgency::follow(const BurstProgress& burst) {
  const double elapsed = to_seconds(burst.age - std::exchange(paced_age_, burst.age));
  if (elapsed <= 0) return;
  const double served = (burst.slowest - std::exchange(paced_fraction_, burst.slowest)) * to_seconds(solo_time(burst));
  const double memory = kPaceMemory * time_scale(burst) + to_seconds(flow_.path.round_trip());
  pace_ += std::min(1.0, elapsed / memory) * (served / elapsed - pace_);
}

Duration Urgency::solo_time(const BurstProgress& burst) const {
  return std::max(burst.size / (flow_.path_rate() * kPayloadShare), Duration(1));
}

double Urgency::time_scale(const BurstProgress& burst) const {
  return to_seconds(solo_time(burst)) + kBudgetsAllowed * to_seconds(flow_.settings.queue_budget);
}

double Urgency::tolerance(const BurstProgress& burst, double room) const {
  if (burst.overlapped) return room * kLeast / 2;
  const double size = time_scale(burst);
  const double usual = burst.usual_rate > Rate() ? flow_.path_rate() * kPayloadShare / burst.usual_rate : 1;
  const double news_lag = kNewsTrips * to_seconds(flow_.path.smoothed_round_trip());

  const double small = std::pow(room, kRoomSmall) / (1 + size / kSmallSeconds);
  const double part = -std::log(burst.part);
  const double early = std::log((std::min(burst.slowest, kEarlyEnd) + kEarlyStart) / (kEarlyEnd + kEarlyStart));
  const double progress = -std::log(1 - burst.slowest / kProgressEnd);
  const double remaining = std::log(((1 - burst.slowest) * size + kLeastRemaining) / kUsualRemaining);
  const double age = std::log1p(to_seconds(burst.age) * burst.part / size);
  const double inherited = std::log(std::clamp(usual, 1.0, kMostInherited));
  const double ahead = (burst.fraction() - burst.slowest) * size / (size + news_lag);
  const double starved = kSharedPace - std::clamp(pace_, 0.0, kSharedPace);
  const double length = std::log(flow_.trunks());

  const double behind = std::clamp(kBehindPace * to_seconds(burst.age) * burst.part / size - burst.slowest - kSlack, 0.0, kMostBehind);
  const double wanted = std::pow(room, kRoomWanted) * std::exp(kBase + kSmall * small + kPart * part + kEarly * early + kProgress * progress -
                                 kRemaining * remaining + kAge * age + kInherit * inherited - kAhead * ahead +
                                 (kStarved + kStarvedWithAge * age) * starved + (kLength + kStarvedWithLength * starved + kAgeWithLength * age) * length + (kBehind + kBehindWithLength * length) * behind);
  const double most = std::pow(room, kRoomMost) * kMost * std::exp(kMostWithLength * length - kMostWhenSmall * small);
  // A soft limit keeps the order among the bursts that near it.
  return std::pow(room, kRoomLeast) * kLeast + wanted * most / (wanted + most);
}

}  // namespace taketurns
