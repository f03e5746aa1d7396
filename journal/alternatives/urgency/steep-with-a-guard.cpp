#include "control/urgency.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace taketurns {
namespace {

constexpr double kPayloadShare = 0.96;
// A burst cannot be timed more finely than the queues that it meets.
constexpr double kBudgetsAllowed = 0.2;

// These terms add up to the logarithm of the tolerance.
constexpr double kBase = -5.15;
constexpr double kSmall = 4.1;  // Short bursts pass long ones. One of kSmallSeconds gets half of this.
constexpr double kSmallSeconds = 0.043;
constexpr double kSmallSlope = 1.4;
constexpr double kProgress = 1.25;  // Widens the offset between like jobs. It is steepest at the burst's end.
constexpr double kProgressEnd = 1.2;
constexpr double kAge = 0.55;      // The same at all of a job's workers, so all links agree on one order.
constexpr double kInherit = 0.65;  // Lifts a job that keeps losing, such as one that crosses more busy links.
constexpr double kAhead = 2;       // Running ahead of the job's slowest worker gains nothing.
constexpr double kLeast = 0.026;   // Above the noise of real hosts.
constexpr double kMost = 0.38;     // Leaves the rest of the buffer for crowds and overshoots.
constexpr double kSoftness = 0.3;

// Where all bursts are short, favouring them only overflows the buffer.
constexpr double kHeavyLoss = 0.03;
constexpr double kFavourKept = 0.85;
constexpr double kFavourRegained = 0.015;

// The guard of the 1.5x bound. A queue shows at least one competitor, so fair sharing would give at most half the
// link; less if the last bursts went slower than that. A burst that falls behind this pace outbids all that have not.
constexpr double kBusyQueue = 0.02;
constexpr double kSharedPace = 0.5;
constexpr double kAboveUsual = 1.3;
constexpr double kExcuse = 3;  // For its lead over the slowest worker, who alone can make the burst late.
constexpr double kSlack = 0.28;
constexpr double kBehind = 1.5;
constexpr double kMostWhenBehind = 0.7;

}  // namespace

void Urgency::on_burst() {
  favour_ =
      burst_.lost > burst_.received * kHeavyLoss ? favour_ * kFavourKept : std::min(favour_ + kFavourRegained, 1.0);
  burst_ = {};
}

void Urgency::follow(const BurstProgress& burst) {
  const double usual = burst.usual_rate > Rate() ? burst.usual_rate / flow_.full_rate() * kAboveUsual : 1;
  const bool busy = flow_.path.queueing() >= flow_.settings.queue_budget * kBusyQueue;
  const double pace = std::min(usual, kSharedPace) / (busy ? 1 : kSharedPace);
  burst_.due += pace * (to_seconds(burst.age - std::exchange(burst_.age, burst.age)));
}

Duration Urgency::solo_time(const BurstProgress& burst) const {
  return std::max(burst.size / (flow_.full_rate() * kPayloadShare), Duration(1));
}

double Urgency::time_scale(const BurstProgress& burst) const {
  return to_seconds(solo_time(burst)) + kBudgetsAllowed * to_seconds(flow_.settings.queue_budget);
}

double Urgency::tolerance(const BurstProgress& burst) const {
  const double scale = time_scale(burst);
  const double small = favour_ / (1 + std::pow(scale / kSmallSeconds, kSmallSlope));
  const double progress = -std::log(1 - burst.slowest / kProgressEnd);
  const double age = std::log1p(to_seconds(burst.age) / scale);
  const double inherited =
      burst.usual_rate > Rate() ? std::log(std::max(flow_.full_rate() * kPayloadShare / burst.usual_rate, 1.0)) : 0;
  const double ahead = burst.fraction() - burst.slowest;
  const double wanted = std::max(kLeast, std::exp(kBase + kSmall * small + kProgress * progress + kAge * age +
                                                  kInherit * inherited - kAhead * ahead));
  // A soft limit keeps the order among the bursts that near it.
  const double limited = kMost * std::pow(1 + std::pow(kMost / wanted, 1 / kSoftness), -kSoftness);
  const double behind = (burst_.due - burst.fraction() * to_seconds(solo_time(burst))) / scale;
  return std::min(limited * std::exp(kBehind * std::max(0.0, behind - kSlack - kExcuse * ahead)), kMostWhenBehind);
}

}  // namespace taketurns
