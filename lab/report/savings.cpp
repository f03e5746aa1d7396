#include "report/savings.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace taketurns {
namespace {

/// About three significant digits, and never an exponent.
std::string amount(double value) {
  const int decimals = value > 0 ? 2 - static_cast<int>(std::floor(std::log10(value))) : 0;
  return fmt::format("{:.{}f}", value, std::clamp(decimals, 0, 6));
}

}  // namespace

Savings work_out_savings(const WholeRun& run, const WholeRun& fair) {
  Savings savings;
  for (JobId id = 0; id < run.jobs.size(); ++id) {
    const std::optional<double> slowdown = run.jobs[id].slowdown();
    const std::optional<double> under_fair = fair.jobs[id].slowdown();
    if (!slowdown || !under_fair) continue;
    savings.jobs.push_back({id, *under_fair, *slowdown});
    savings.fair_seconds += run.jobs[id].alone_seconds * *under_fair;
    savings.saved_seconds += run.jobs[id].alone_seconds * (*under_fair - *slowdown);
  }
  std::ranges::stable_sort(savings.jobs, {}, &JobSaving::change);
  return savings;
}

std::string describe(const Savings& savings, const Scenario& scenario) {
  if (savings.jobs.empty()) return "No job has enough iterations to compare with fair sharing.";
  const double saved = std::abs(savings.saved_seconds);
  const auto gainers = static_cast<size_t>(std::ranges::count_if(savings.jobs, &JobSaving::gains));
  const auto losers = static_cast<size_t>(std::ranges::count_if(savings.jobs, &JobSaving::loses));
  std::string text = fmt::format(
      "{} {} worker-hours against fair sharing, or {:.1f}% of the workers' time. At that rate it is {} worker-hours a "
      "day. Jobs that gain: {}. That lose: {}. Within {}%: {}.",
      savings.saved_seconds >= 0 ? "Saves" : "Loses", amount(saved / 3600), 100 * saved / savings.fair_seconds,
      amount(24 * saved / to_seconds(scenario.duration)), gainers, losers, 100 * JobSaving::kSame,
      savings.jobs.size() - gainers - losers);
  if (const size_t left_out = scenario.jobs.size() - savings.jobs.size(); left_out > 0) {
    text += fmt::format(" Too short to compare: {}.", left_out);
  }
  return text;
}

}  // namespace taketurns
