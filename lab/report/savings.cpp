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

/// The change in the time of those jobs together for which `counts` is true. Nothing if there are none.
std::optional<double> change_of(const Savings& savings, const auto& counts) {
  double taken = 0;
  double under_fair = 0;
  for (const JobSaving& saving : savings.jobs) {
    if (!counts(saving.job)) continue;
    taken += saving.alone_seconds * saving.slowdown;
    under_fair += saving.alone_seconds * saving.under_fair;
  }
  return under_fair > 0 ? std::optional(taken / under_fair - 1) : std::nullopt;
}

/// Each job saves for the part of the run in which it is there, at the rate of those iterations that were compared.
double hours_saved_a_day(const Savings& savings, const Scenario& scenario) {
  double workers = 0;
  for (const JobSaving& saving : savings.jobs) {
    const Job& job = scenario.jobs[saving.job];
    const double presence =
        to_seconds(std::min(job.stop, scenario.duration) - job.start) / to_seconds(scenario.duration);
    workers += presence * job.worker_count * (saving.under_fair / saving.slowdown - 1);
  }
  return 24 * workers;
}

/// Says who pays, which the sum hides and a shortened table may too.
std::string describe_who_pays(const Savings& savings, const Scenario& scenario) {
  std::string text;
  const auto workers = [&](const JobSaving& saving) { return scenario.jobs[saving.job].worker_count; };
  // The jobs run from the greatest gain to the greatest loss, so the last of the widest is the one that fares worst.
  const auto [narrowest, widest] = std::ranges::minmax(savings.jobs, {}, workers);
  if (workers(widest) > workers(narrowest)) {
    text += fmt::format(" The time of the widest job, {}, changes by {:+.1f}%.", scenario.jobs[widest.job].name,
                        100 * widest.change());
  }
  const auto stays_on_fair = [&](JobId id) { return scenario.jobs[id].policy == LabPolicy::fair; };
  const std::optional<double> holdouts = change_of(savings, stays_on_fair);
  const std::optional<double> others = change_of(savings, std::not_fn(stays_on_fair));
  if (holdouts && others) {
    text +=
        fmt::format(" The time of the jobs that stay on fair changes by {:+.1f}%, and that of the others by {:+.1f}%.",
                    100 * *holdouts, 100 * *others);
  }
  return text;
}

}  // namespace

Savings compute_savings(const WholeRun& run, const WholeRun& fair) {
  Savings savings;
  for (JobId id = 0; id < run.jobs.size(); ++id) {
    const std::optional<double> slowdown = run.jobs[id].slowdown();
    const std::optional<double> under_fair = fair.jobs[id].slowdown();
    if (!slowdown || !under_fair) continue;
    savings.jobs.push_back({id, *under_fair, *slowdown, run.jobs[id].alone_seconds});
    savings.fair_seconds += run.jobs[id].alone_seconds * *under_fair;
    savings.saved_seconds += run.jobs[id].alone_seconds * (*under_fair - *slowdown);
  }
  std::ranges::stable_sort(savings.jobs, {}, &JobSaving::change);
  return savings;
}

std::string describe(const Savings& savings, const Scenario& scenario) {
  if (savings.jobs.empty()) return "No job has enough iterations to compare with fair sharing.";
  const double saved = std::abs(savings.saved_seconds);
  const double daily = hours_saved_a_day(savings, scenario);  // Near zero, it may have the other sign.
  const auto gainers = static_cast<size_t>(std::ranges::count_if(savings.jobs, &JobSaving::gains));
  const auto losers = static_cast<size_t>(std::ranges::count_if(savings.jobs, &JobSaving::loses));
  std::string text = fmt::format("{} {} worker-hours against fair sharing, or {:.1f}% of the workers' time.",
                                 savings.saved_seconds >= 0 ? "Saves" : "Loses", amount(saved / 3600),
                                 100 * saved / savings.fair_seconds);
  if ((daily < 0) == (savings.saved_seconds < 0))
    text += fmt::format(" At that rate it is {} worker-hours a day.", amount(std::abs(daily)));
  text += fmt::format(" Jobs that gain: {}. That lose: {}. Within {}%: {}.", gainers, losers, 100 * JobSaving::kSame,
                      savings.jobs.size() - gainers - losers);
  if (const size_t left_out = scenario.jobs.size() - savings.jobs.size(); left_out > 0) {
    text += fmt::format(" Too short to compare: {}.", left_out);
  }
  return text + describe_who_pays(savings, scenario);
}

}  // namespace taketurns
