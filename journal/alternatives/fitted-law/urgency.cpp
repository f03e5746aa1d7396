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
constexpr double kBase = -6.07;

// Short bursts pass long ones. One of kSmallSeconds gets half of kSmall.
constexpr double kSmall = 3.4;
constexpr double kSmallSeconds = 0.029;
constexpr double kPart = 0.22;  // One of a worker's several flows gets more, since all of them must end.

// Progress widens the offset between like jobs. It is steep at a burst's start, where the order is decided, and again
// at its end.
constexpr double kEarly = 0.41;
constexpr double kEarlyStart = 0.094;
constexpr double kEarlyEnd = 0.5;
constexpr double kProgress = 0.68;
constexpr double kProgressEnd = 1.42;
// A long burst is still far from its end when a short one is near it.
constexpr double kRemaining = 0.85;
constexpr double kLeastRemaining = 0.0055;
constexpr double kUsualRemaining = 0.035;

constexpr double kAge = 0.71;            // The same at all of a job's workers, so all links agree on one order.
constexpr double kInherit = 0.79;        // Lifts a job that keeps losing.
constexpr double kMostInherited = 1.84;  // Slower than this is a crowd, in which lifting all lifts nobody.

// Running ahead of the job's slowest flow gains nothing. But a lead of a few round trips may be only late news.
constexpr double kAhead = 7.4;
constexpr double kNewsTrips = 3.44;

// Beside one competitor, fair sharing gives half the rate. A burst that has lately had less bids more.
constexpr double kSharedPace = 0.5;
constexpr double kStarved = 0.37;
constexpr double kStarvedWithAge = 0.39;
constexpr double kPaceMemory = 0.14;  // Of the burst's time alone.

// A flow pays the sum of the queues on its path, so it bears more on a longer one.
constexpr double kLength = 1.14;
constexpr double kStarvedWithLength = 1.3;  // There it can also wait for one neighbour after another.

// A job whose workers all send needs all its links at once, and gains nothing from a part of one. So its bursts begin
// lower, and rise more steeply with their progress and their shortness.
constexpr double kJointBase = -1.4;
constexpr double kJointProgress = 1.5;
constexpr double kJointSmall = 2;
// So low a start would yield to noise, and the job waits for whichever flow did. The hosts' noise is borne on top.
constexpr double kNoise = 2;
constexpr double kMostNoise = 0.012;

constexpr double kLeast = 0.0077;  // Above the noise of real hosts.
// The limit leaves room in the buffer for overshoots. It is lower for short bursts, which come in crowds.
constexpr double kMost = 0.64;
constexpr double kMostWhenSmall = 1.57;
constexpr double kMostWithLength = 0.38;

}  // namespace

void Urgency::on_burst() {
  pace_ = kSharedPace;
  paced_age_ = {};
  paced_fraction_ = 0;
  noise_ = std::exchange(least_jitter_, std::nullopt).value_or(noise_);
}

void Urgency::follow(const BurstProgress& burst) {
  least_jitter_ = std::min(least_jitter_.value_or(kForever), flow_.path.jitter());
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
  if (burst.overlapped) return kLeast / 2;
  const double size = time_scale(burst);
  const double usual = burst.usual_rate > Rate() ? flow_.path_rate() * kPayloadShare / burst.usual_rate : 1;
  const double news_lag = kNewsTrips * to_seconds(flow_.path.smoothed_round_trip());

  const double small = room / (1 + size / kSmallSeconds);
  const double part = -std::log(burst.part);
  const double early = std::log((std::min(burst.slowest, kEarlyEnd) + kEarlyStart) / (kEarlyEnd + kEarlyStart));
  const double progress = -std::log(1 - burst.slowest / kProgressEnd);
  const double remaining = std::log(((1 - burst.slowest) * size + kLeastRemaining) / kUsualRemaining);
  const double age = std::log1p(to_seconds(burst.age) * burst.part / size);
  const double inherited = std::log(std::clamp(usual, 1.0, kMostInherited));
  const double ahead = (burst.fraction() - burst.slowest) * size / (size + news_lag);
  const double starved = kSharedPace - std::clamp(pace_, 0.0, kSharedPace);
  const double length = std::log(flow_.trunks());
  const double joint = burst.is_joint ? kJointBase + kJointProgress * progress + kJointSmall * small : 0;
  const double starved_weight = kStarved + kStarvedWithAge * age + kStarvedWithLength * length;

  const double wanted = std::exp(kBase + kSmall * small + kPart * part + kEarly * early + kProgress * progress -
                                 kRemaining * remaining + kAge * age + kInherit * inherited - kAhead * ahead +
                                 starved_weight * starved + kLength * length + joint);
  const double most = kMost * std::exp(kMostWithLength * length - kMostWhenSmall * small);
  const double noise = to_seconds(noise_) / to_seconds(flow_.settings.queue_budget);
  const double least = kLeast + (burst.is_joint ? std::min(kNoise * noise, kMostNoise) : 0);
  // A soft limit keeps the order among the bursts that near it.
  return least + wanted * most / (wanted + most);
}

}  // namespace taketurns
