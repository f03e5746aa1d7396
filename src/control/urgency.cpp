#include "control/urgency.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

constexpr double kPayloadShare = 0.96;
// A burst cannot be timed more finely than the queues that it meets.
constexpr double kBudgetsAllowed = 0.03;

// These terms add up to the logarithm of the tolerance.
constexpr double kBase = -5.35;

// Short bursts pass long ones. One of kSmallSeconds gets half of kSmall.
constexpr double kSmall = 4.35;
constexpr double kSmallSeconds = 0.03;
constexpr double kSmallSlope = 1.35;
constexpr double kSmallInCrowd = 0.5;  // Where all are short, favouring them leaves no range for the other terms.
constexpr double kWhole = 0.33;        // How far a flow's size is that of its worker's whole burst.

// Progress widens the offset between like jobs. It is steep at a burst's start, where the order is decided, and again
// at its end.
constexpr double kEarly = 0.5;
constexpr double kEarlyStart = 0.1;
constexpr double kEarlyEnd = 0.5;
constexpr double kProgress = 0.97;
constexpr double kProgressEnd = 1.37;
// A long burst is still far from its end when a short one is near it.
constexpr double kRemaining = 0.42;
constexpr double kLeastRemaining = 0.005;
constexpr double kUsualRemaining = 0.035;

constexpr double kAge = 1;              // The same at all of a job's workers, so all links agree on one order.
constexpr double kInherit = 0.55;       // Lifts a job that keeps losing, such as one that crosses more busy links.
constexpr double kMostInherited = 2.9;  // Slower than this is a crowd, in which lifting all lifts nobody.
constexpr double kAhead = 3.3;          // Running ahead of the job's slowest flow gains nothing.

// Beside one competitor, fair sharing gives half the rate. A burst that has lately had less bids more.
constexpr double kSharedPace = 0.5;
constexpr double kStarved = 0.95;
constexpr double kPaceMemory = 0.06;  // Of the burst's time alone.

constexpr double kLeast = 0.0105;  // Above the noise of real hosts.
constexpr double kMost = 0.41;     // Leaves the rest of the buffer for crowds and overshoots.
constexpr double kSoftness = 0.88;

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
  if (burst.overlapped) return kLeast / 2;
  const double whole = time_scale(burst) / burst.part;
  const double size = burst.part < 1 ? whole * std::pow(burst.part, 1 - kWhole) : whole;
  const double usual = burst.usual_rate > Rate() ? flow_.path_rate() * kPayloadShare / burst.usual_rate : 1;

  const double small = std::pow(room, kSmallInCrowd) / (1 + std::pow(size / kSmallSeconds, kSmallSlope));
  const double early = std::log((std::min(burst.slowest, kEarlyEnd) + kEarlyStart) / (kEarlyEnd + kEarlyStart));
  const double progress = -std::log(1 - burst.slowest / kProgressEnd);
  const double remaining = std::log(((1 - burst.slowest) * size + kLeastRemaining) / kUsualRemaining);
  const double age = std::log1p(to_seconds(burst.age) / whole);
  const double inherited = std::log(std::clamp(usual, 1.0, kMostInherited));
  const double ahead = burst.fraction() - burst.slowest;
  const double starved = kSharedPace - std::clamp(pace_, 0.0, kSharedPace);
  const double wanted = kBase + kSmall * small + kEarly * early + kProgress * progress - kRemaining * remaining +
                        kAge * age + kInherit * inherited - kAhead * ahead + kStarved * starved;

  // A soft limit keeps the order among the bursts that near it.
  return kLeast + kMost * std::pow(1 + std::exp((std::log(kMost) - wanted) / kSoftness), -kSoftness);
}

}  // namespace taketurns
