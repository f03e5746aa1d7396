#include "trial/planning.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "taketurns/error.h"

namespace taketurns::trial {
namespace {

/// A burst should have a few hundred packets, unless that takes too long.
constexpr Bytes kLeastSent{400'000};
constexpr Duration kTimeForLeastSent = std::chrono::milliseconds(500);
/// The slowest contender's burst may take this many useful ones.
constexpr double kMaxLag = 4;
/// With fewer iterations in each, there are fewer rounds, down to two.
constexpr int kIterationsForFourRounds = 32;
constexpr int kIterationsForThreeRounds = 24;
constexpr int kLeastIterations = 4;
constexpr int kLoneIterations = 6;
/// To open a lone and a shared run, and to gather their records.
constexpr int kRoundTripsOfATurn = 32;

Bytes with_three_digits(Bytes size) {
  const double unit = std::pow(10, std::max(0.0, std::floor(std::log10(size.count())) - 2));
  return Bytes(std::llround(std::round(static_cast<double>(size.count()) / unit) * unit));
}

Bytes chosen_size(const Terms& terms, const Path& path, Rate slowest, Rate fastest) {
  const Bytes useful = std::min(fastest, slowest * kMaxLag) * path.useful_burst();
  const Bytes sent = terms.compute > Duration() ? fastest * (terms.compute / terms.jobs)
                                                : std::max(useful, std::min(kLeastSent, slowest * kTimeForLeastSent));
  const Bytes size = sent * (kMaxChosenSize / path.sent_for(kMaxChosenSize));
  return with_three_digits(std::clamp(size, kLeastSize, kMaxChosenSize));
}

}  // namespace

Duration Path::useful_burst() const {
  return std::max<Duration>({std::chrono::milliseconds(80), 8 * round_trip, 3 * latency});
}

Duration time_on_path(Duration burst, Duration round_trip) { return std::max(burst - 3 * round_trip, burst / 2); }

// Each job computes for as long as all their bursts occupy the path. So three fill 75% of the path, and can all run as
// if alone.
Plan make_plan(const Terms& terms, const Path& path, const std::vector<Contender>& contenders) {
  const auto [slowest, fastest] = std::ranges::minmax(contenders, {}, &Contender::rate);
  Plan plan{.jobs = terms.jobs, .size = terms.size, .compute = terms.compute, .rounds = terms.rounds};
  if (plan.size == Bytes()) plan.size = chosen_size(terms, path, slowest.rate, fastest.rate);
  const auto burst_of = [&](const Contender& each) {
    return std::max(path.sent_for(plan.size) / each.rate, path.latency);
  };
  const Duration burst = burst_of(fastest);
  const Duration on_path = time_on_path(burst, path.round_trip);
  if (plan.compute == Duration()) plan.compute = std::chrono::ceil<std::chrono::milliseconds>(plan.jobs * on_path);
  plan.alone_compute = std::min(plan.compute, burst);

  // In each round, each contender has a turn: a lone run and a shared one. Their last bursts come after their lengths.
  Duration overrun{};
  for (const Contender& each : contenders)
    overrun += plan.compute + (plan.jobs + 1) * burst_of(each) + kRoundTripsOfATurn * path.round_trip;
  // Jobs that overload the path may have only just begun the bursts before those.
  if (plan.jobs * burst > plan.compute + burst) overrun += std::ssize(contenders) * plan.jobs * burst;
  const auto turn_with = [&](int rounds) { return (terms.duration / rounds - overrun) / std::ssize(contenders); };
  const Duration iteration = std::max(plan.compute + burst, plan.jobs * burst);
  if (plan.rounds == 0 && turn_with(4) >= kIterationsForFourRounds * (plan.compute + burst_of(slowest)))
    plan.rounds = 4;
  if (plan.rounds == 0) plan.rounds = turn_with(3) >= kIterationsForThreeRounds * iteration ? 3 : 2;
  const Duration turn = turn_with(plan.rounds);
  if (const Duration least = kLeastIterations * iteration; turn < least) {
    throw Error(ErrorCode::invalid_argument,
                fmt::format("an iteration takes {} on this path, so give smaller jobs, or a --duration of over {:.0f}s",
                            to_string(iteration),
                            std::ceil(to_seconds(plan.rounds * (least * std::ssize(contenders) + overrun)))));
  }
  plan.alone_length = std::clamp(kLoneIterations * (plan.alone_compute + burst), turn / 10, turn / 5);
  plan.shared_length = turn - plan.alone_length;
  return plan;
}

}  // namespace taketurns::trial
